# YA1b: Two mistaken reverts in a row release the version that an earlier revert published

- **Found by** a model, while fixing YA1.
- **Symptom.** As in YA1, with two or more reverts before the one that undoes them.
- **Cause.** The rule of XA5 covered only the ancestors of the latest version and of the one before the last revert.
- **Fix.** It covers every version that a revert has published. Retention no longer depends on later reverts.
- **Test.** `undone_series_of_reverts_keeps_the_version_that_an_earlier_revert_published` in crates/ledger/tests/ledger/retention.rs.
- **Cost.** The version of a mistaken revert stays too. It shares its target's weights, and full disks release it.
