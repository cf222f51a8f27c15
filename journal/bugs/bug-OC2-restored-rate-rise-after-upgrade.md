# OC2: a backup from just after the upgrade has the bug of TC11

Fixed in release 0.4.0: see [declared-configuration.md](../declared-configuration.md). The rest describes release 0.3.1.

- **Found by** a model, as tester.
- **Symptom.** 0.3.1 creates a backup before a round has been merged at feature level 4, and `learning_rate` then rises 100 times.
  After the restore, two of six sites are refused as outliers.
- **Cause.** The backup's `site_sizes` have no `learning_rate` yet, so `find_oldest_rate` gives them the new one.
- **Still open.** No further fix was tried. The attempt for [TC11](bug-TC11-restored-rate-rise-refuses-sites.md) applies, and merged an outlier.
- **Test.** Case OC2.
