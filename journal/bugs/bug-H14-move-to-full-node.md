# H14: A move onto a full node blocked stripes after one crash

Found by a model, as tester of client histories under faults. No submission was acknowledged, with two healthy replicas
of three.

**Cause.** A move was aborted only if its incoming node was down.

**Fix.** A move begins only if it fits, and is aborted when its incoming node reports a deficit.

**Test.** `disk_placement::move_to_a_node_without_space_does_not_block_stripes_after_a_crash`.
