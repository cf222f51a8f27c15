# VB7: A replacement leaves too little space for the next rounds

**Found by.** A model, as tester.

**Promise.** CORE-10, CORE-17: rounds continue after one node fails.

**Symptom.** Two sites submit in every round on four disks of 28 MiB. A node dies, and is replaced. In the second round after that, the
second site gets 507 although all old versions are released, including version 0. Without the replacement, both sites take part in every
round and version 0 stays.

**Cause.** `free_space_for_replacements` in `crates/server/src/controller/placement_space.rs` counts the latest round's chunks as
releasable, and `can_hold_stripe` in `crates/ledger/src/planner/disk_space.rs` then leaves space for one round. Two are needed, because
`find_releasable_round` keeps the latest round once the open one has a submission.

**Script.** `tests/known_bugs/nodes/replacement_leaves_space_for_one_round.py`.

**Fix.** A replacement does not release the latest round, unless submissions wait for it or the study is finished. If the other history
does not suffice, nothing is released, and only the stripes that fit move.

**Test.** Case VB7.

**Cost.** On such disks, some stripes keep two replicas until the operator adds space, as the status says. The size of a round is estimated
from the retained rounds, so a later, larger round can still lack space.
