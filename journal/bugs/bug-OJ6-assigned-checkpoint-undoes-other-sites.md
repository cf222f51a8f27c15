# OJ6: a checkpoint of a closed round that is restored with `assign=True` undoes the other sites' training

- **Found by:** a model, as tester of OB2's fix. The code before that fix has it too.
- **Promise:** PY-12: an outdated copy is refused, also after a restart.
- **Symptom:** The round is accepted, and version 2 keeps 0.31 of the other site's update.
- **Cause:** `has_replaced_weights` (python/moefed/torch/model/stale_copy.py) examines only the parameter objects of the last load.

**Fix.** `has_written_parameter` also compares each new parameter object with the loaded values of the same name. Taking every new object
for written would refuse a sole contributor's last step, which equals the next version.

**Remaining, by the code.** A new object is not compared if it is sharded or has another dtype.

**Test.** tests/known_bugs/training/assigned_checkpoint_undoes_other_sites.py. `test_sole_contributor_may_restore_its_last_step` in
python/tests/test_resumed_rounds.py covers the exception.
