# PD7: an orphaned worker that catches its interrupt locks the state directory

- **Found by:** A model, as tester. It is a regression of the fix of YE2, which that of PB4 does not cover.
- **Promise:** PY-09 and docs/private-training.md: after a signal, a script does not wait.
- **Symptom:** As in PB4, if the worker's function catches `KeyboardInterrupt` and returns. A restart 10 s later fails, because the
  state directory is in use. With the Python code of commit 47c48929 the worker exits.
- **Cause:** `find_exit_exception` (python/moefed/torch/loop/private/exits.py) takes the return for a normal end, although the parent is dead.
- **Script:** tests/known_bugs/privacy/orphaned_worker_catches_interrupt.py.
- **Fix:** A worker of `torch.multiprocessing` whose parent process id has changed does not wait at its exit, because the kernel has
  sent it SIGINT. The first fix asked `parent_process().is_alive()` in every worker. That stayed true while a forked sibling held the
  parent's pipe, and it left the metrics of a plain `multiprocessing` orphan unsent, although that gets no signal.
- **Test:** Case PD7, and `orphan` and `orphan-signal` in python/tests/test_exit_after_evaluation.py.
- **Cost:** A torch worker that continues after that interrupt leaves its last metrics to the next
  `iterate_rounds`, with a warning.
- **Changed case:** As in YB1, the 10 s of cases PB4 and PD7 exclude the worker's run queue delay.
