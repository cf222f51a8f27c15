# PB4: an interrupted worker locks the state directory until the release time

- **Found by:** A model, as tester.
- **Symptom:** After SIGTERM ends its parent, a worker of `torch.multiprocessing.spawn` with an open `Site` keeps running, and a restart
  fails.
- **Cause:** torch catches the worker's `KeyboardInterrupt` and returns. The fix of YE2 took that return for a normal end.
- **Fix:** The frame of the worker's own function decides, which also covers Ctrl-C with a parent that is still running.
- **Test:** Case PB4.
- **Cost:** It depends on the name of torch's `_wrap`.
