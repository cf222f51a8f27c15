# SD1: A renewal by root blocks the owner's rotations and restores

**Found by.** A model, as tester.

**Symptom.** Release 0.3.0 wrote the directory, and a kit in it has a `[privacy]` section. Root runs `cluster renew-certificates` there
once. The owner's `account add`, `account rotate-token`, `cluster provision`, `cluster renew-certificates` and `backup restore` then exit
with `Permission denied (os error 13)`, which names no path. This breaks COMPAT-02 and the restore of docs/backup.md. They worked
before the fix of QC2.

**Cause.** `Deployment::lock` (crates/provision/src/deployment.rs) calls `update_privacy_copies`, which creates `authority/privacy` with
root as its owner and mode 0700. Every later `lock` fails in `write_privacy_copy` (credentials.rs), even if the command needs no copy.

**Test.** Case SD1, tests/known_bugs/operations/renewal_by_root_blocks_directory.py.

Open: not yet attempted.
