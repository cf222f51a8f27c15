# TC11: a restore from a backup by 0.3.0 refuses sites after a rise of `learning_rate`

Fixed in release 0.4.0: see [declared-configuration.md](../declared-configuration.md). The rest describes release 0.3.1.

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: the outlier check expects the deltas to grow with `learning_rate`.
- **Symptom:** 0.3.0 creates a backup, and the rate then rises 100 times, without refusals. After the restore, which repeats that change,
  two of six sites are refused.
- **Cause:** By reading, that backup's `site_sizes` have no `learning_rate`. `find_oldest_rate` in crates/ledger/src/outliers.rs takes the
  rate of the first restored round for them, instead of the one in the backup's settings.
- **Script:** tests/known_bugs/operations/restored_rate_rise_refuses_sites.py.
- **Attempt:** Using the rate in the backup's settings merged an outlier if no round had used that rate (PD5). It was undone.
