# D3: The replacement of a node filled the other disks to the last block

Found by a model, as tester of disks and membership. No survivor could write its log, so no release could commit.

**Cause.** Every weights write could use the whole reserve, and the planner ignored free space.

**Fix.** Each write has a priority and leaves free what the higher ones need (`store/src/space.rs`). The planner moves
only what fits. Cost: a replacement or drain for which there is no space now waits, and the status says so.

**Test.** `disk_placement::replacement_of_a_node_leaves_the_reserve_and_ends_after_an_unpin`.
