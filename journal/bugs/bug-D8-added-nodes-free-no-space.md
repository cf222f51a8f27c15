# D8: Adding nodes freed no space

Found by a model, as tester of disks and membership. The old nodes stored as much after giving away 40% of their
stripes.

**Cause.** A segment was compacted only below one third live.

**Fix.** While space is low, every segment with more than 1/32 dead is compacted, open ones too. Cost: up to 31 bytes
are then copied for each byte freed.

**Test.** `full_disks::added_nodes_free_the_space_of_the_stripes_that_they_take`.
