# TB7: a revert during a download wastes a private step and keeps its momentum

- **Found by:** A model, as tester.
- **Promise:** PY-07: after a revert, the loop continues with new optimizer state. docs/private-training.md: a step that no round would
  accept is withheld.
- **Symptom:** The operator reverts while a `differential` site downloads the harmful version. The site charges a step on it, which is
  refused as `stale_base`. That step's gradient is then in the momentum of the step after the revert, which is 0.65 times the expected one.
- **Cause:** `PrivateRound` (python/moefed/torch/loop/private/round.py) gets a `round_info` whose `republished_version` is above the
  snapshot's version. `take_step` tests only `max_staleness`, and `_spool_step` labels the momentum with the new `republished_version`.
- **Script:** tests/known_bugs/privacy/revert_during_download_keeps_momentum.py.
- **Fix:** `take_step` withholds the step, without a pass or a charge, if its base precedes the round's `republished_version`.
- **Test:** Case TB7.
- **Limit:** A revert after the round has begun still wastes that step, but its momentum has the earlier label and is discarded.
- **Changed case:** The revert raced a throttled download, and ended only 0.6 s before it on a busy host. A later revert correctly
  wastes the step (see the limit), which failed the case. A proxy now stalls the download until the revert has returned.
