# XE2: an emptied member served with the majority of another old incarnation

**Found by.** A model, with seed 9001509 of the simulation's `--restores` mode at 17cc281.

**Symptom.** A member returned with a disk from two restores ago, and moved it aside. It then joined the former nodes of the incarnation in
between, and served their version until the next notice (P4).

**Cause.** The fix of SE1 rejected only the incarnation that the node had left.

**Fix.** The node also records the notice's version in `min-restored-version`, and refuses clients while its ledger is older. It can still
join that cluster until the next notice. The former nodes' own answers are N1b.

**Test.** `member_with_the_disk_of_a_third_incarnation_does_not_serve_with_the_former_majority` in crates/server/tests/simulated/fencing.rs.
