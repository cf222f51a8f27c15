# G11: a cached expert mixed two versions

**Found by.** A model, as tester of the clients.

**Symptom.** After an interrupted download, `read_cached_expert` returned stripes of both.

**Cause.** It took the newest file of each stripe.

**Fix.** The cache records each group's last complete version. An expert that no longer has all of it counts as missing,
and is downloaded. The cache of an earlier release is taken as complete.

**Test.** `test_cached_expert_is_of_one_version_after_an_interrupted_download` in
python/tests/test_repeated_submissions.py.
