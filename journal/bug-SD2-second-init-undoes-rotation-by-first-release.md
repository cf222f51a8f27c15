# SD2: A second `cluster init` undoes a rotation by release 0.1.0

**Found by.** A model, as tester.

**Symptom.** After a restore or a next study, the `moefed` of release 0.1.0 rotates a token in the deployment directory. If this release's
next command there is a second `cluster init`, the old token works again and the directory's kit does not, without a message. For the
token of `operator`, the command is refused. This breaks the promise that a rotated token no longer works, and the command's own
statement that it keeps the accounts. Before the fix of QC8 the inventory's token applied.

**Cause.** `ActionLogCopy::apply_accounts` (crates/client/src/admin/history.rs) replaces the inventory's token with the one that the log's
copy stored earlier. Release 0.1.0 updates only the inventory, and records no action.

**Test.** Case SD2, tests/known_bugs/operations/second_init_undoes_rotation_by_first_release.py.

Open: not yet attempted.
