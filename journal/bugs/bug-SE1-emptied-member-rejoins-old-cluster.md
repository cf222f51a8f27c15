# SE1: a restored cluster's member rejoins the old cluster

- **Found by** a model, with the simulation's `--restores` mode: seed 9101489 at 07557a6, 1 of 2,000.
- **Symptom.** A member returned with its disk from before a restore, moved that data aside and restarted. It then served a version
  of the old cluster, below the restored one (P4), until the next notice arrived.
- **Cause.** An empty node joins the first leader that contacts it, and the old majority was running and had not been reached by the
  restored cluster. The node kept no record of the notice.
- **Fix.** Before it restarts, the node adds its incarnation id to `rejected-incarnations` in its data directory. While it has no
  incarnation, it exchanges no messages with those.
- **Test.** `member_that_moved_its_data_aside_does_not_rejoin_the_former_majority` in crates/server/tests/simulated/fencing.rs.
- **Cost and limits.** One new file, which earlier releases ignore. A member that never got a notice, such as one whose disk was
  wiped, can still join an unreached old majority: see [N1b](bug-N1b-unreached-old-nodes-acknowledge-old-kit.md).
