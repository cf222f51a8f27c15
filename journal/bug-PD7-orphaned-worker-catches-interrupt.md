# PD7: an orphaned worker that catches its interrupt locks the state directory (open)

- **Found by:** A model, as tester. It is a regression of the fix of YE2, which that of PB4 does not cover.
- **Promise:** PY-09 and docs/private-training.md: after a signal, a script does not wait.
- **Symptom:** As in PB4, if the worker's function catches `KeyboardInterrupt` and returns. A restart 10 s later fails, because the
  state directory is in use. With the Python code of commit 47c48929 the worker exits.
- **Cause:** `find_exit_exception` (python/moefed/torch/loop/private/exits.py) takes the return for a normal end, although the parent is dead.
- **Script:** tests/known_bugs/privacy/orphaned_worker_catches_interrupt.py.
- **Fix:** A worker whose parent has ended does not wait at its exit.
