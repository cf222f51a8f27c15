# O18b: `moefed run` left a worker that ignores SIGTERM

- **Found by:** A model, as tester.
- **Symptom:** After SIGKILL, `moefed run -- torchrun ...` left the worker running. So did Ctrl-C.
- **Cause:** Only the site's process group got SIGKILL, and torchrun starts its workers in other sessions.
- **Fix:** The sites' commands get a random `MOEFED_RUN_ID`. After the 5 s for SIGTERM, the run or its guard kills every process that has
  it.
- **Test:** `test_signal_stops_a_worker_in_another_session_that_ignores_sigterm` in python/tests/test_run.py, and case O18b.
- **Cost and limits:** It needs Linux's `/proc`, and misses a worker that both leaves the group and starts with a cleared environment.
