# N26b: a node of release 0.1.0 loses one of two concurrent changes of the settings

Release 0.4.0 does not run beside a node of 0.1.0. The rest describes release 0.3.1.

- **Found by:** A model, as the remainder of N26.
- **Symptom:** During an upgrade, two updates with the same `expected_settings` both succeed if the second reaches a node of 0.1.0. It
  undoes the first.
- **Cause:** That release ignores `expected_settings`.
- **Why it is open:** The released node proposes an unconditional entry, which every node must apply alike. Refusing to send it the request
  would prevent all changes of an old cluster's settings. Make one change at a time until the upgrade is complete.
- **Test:** Case N26b, which is expected to fail.
- **Alternative considered:** The command could detect the overwritten change in the action log and repeat it. The wrong settings would
  still apply in between, and callers of the API would gain nothing.
