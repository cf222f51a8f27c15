# V14: restart beside dead voter (open)

**Found by.** A model, as tester.

**Symptom.** One of three voters is dead, and the other follower restarts with its disk intact. The control omits the restart.

**Cause, by reading.** `compute_bounds` (crates/consensus/src/recovery/rule.rs:29) needs every voter's report.

**Why no fix is safe.** Call the leader A, the restarted voter B and the missing one C. In a second run, A is cut off, B elects C, and
the two acknowledge a submission. C then dies, B returns with its disk from before the election, and A is reachable again. A and B now
have exactly the state of the first run, so any rule that resumes there resumes here, and loses that submission. The second run has one
rolled-back disk, which the fault model covers. The model check finds it (`TrustRunningLeader`), and
[stuck-states.md](../stuck-states.md#a-restart-beside-a-dead-voter) rejects evidence from clocks and from files outside the data directory.
Only the operator knows that no disk was restored.

**Change.** The status named `moefed cluster resume` without its required flag. It now has the whole command,
`moefed cluster resume --no-disk-was-restored`. `assume_no_disk_rollback` gives that confirmation in advance.

**Test.** Case V14 of tests/known_bugs, expected to fail.

**Narrowed** to a reboot of the machine beside a dead voter that has no replacement, by [boot records](../boot-records.md) and the
[replacement of voters](../voter-replacement.md).
