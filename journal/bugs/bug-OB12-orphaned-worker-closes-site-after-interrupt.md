# OB12: an orphaned worker that catches its interrupt inside `with Site` locks the state directory

- **Found by:** A model, as tester.
- **Promise:** PY-09 and docs/private-training.md: after a signal, a script does not wait.
- **Symptom:** As in PD7, if the worker then closes its `Site`. It waits for the release time, and a restart fails.
- **Cause:** Only the exit handler tested whether the parent had ended, and `Site.close` saw no exception.
- **Fix:** `Site._send_last_reports` (python/moefed/torch/loop/site.py), which both call, has that test.
- **Test:** Case OB12.
- **Cost:** As for PD7.
