# B6: the rise to level 4 released the version of the previous upgrade

- **Found by** a model, as tester of the fixes. No release had it.
- **Symptom.** The version that was kept at the upgrade to 0.3.0 was released at the next publication.
- **Cause.** The series had one field for the version of an upgrade.
- **Fix.** It keeps the earlier ones too.
- **Test.** `version_of_an_upgrade_outlasts_the_next_upgrade` in crates/ledger/tests/ledger/restore.rs.
