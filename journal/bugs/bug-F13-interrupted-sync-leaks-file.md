# F13: an interrupted sync left a hidden file

**Found by.** A model, as tester of the site client.

**Symptom.** Each one left up to the model's size beside the output.

**Cause.** Only a destructor removed the temporary file.

**Fix.** A writer locks its file, and the next export removes those that nobody has locked.

**Test.** `export_removes_the_temporary_file_of_a_killed_process_but_not_of_a_running_one` in
crates/checkpoint/tests/checkpoint/export.rs.
