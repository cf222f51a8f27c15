# VC9: Site.close blocks during an outage

**Found by.** A model, as tester.

**Broken promise.** The recorded cost of the fix of UB8: such a `close` waits for up to one round.

**Symptom.** The script leaves its loop with `break` after `evaluate_patients`, and the cluster stops. With rounds of 4 s,
`Site.close` is still retrying after 30 s. Before that fix it returned at once.

**Cause.** `Site.close` in python/moefed/torch/loop/site.py calls `send_reports`, which retries without a timeout.

**Script.** tests/known_bugs/privacy/close_blocks_during_outage.py; `--control` omits the trigger.

**Fix.** After the release time, `Site.close` retries for one round's duration, and at least 15 s. It then cancels the request and
logs a warning. The next `iterate_rounds` sends the charged report.

**Test.** The script.

**Cost.** During an outage, such a `close` takes up to two rounds.
