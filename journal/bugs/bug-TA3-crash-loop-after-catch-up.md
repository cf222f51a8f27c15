# TA3: a node that crashed soon after each catch-up was never replaced

**Found by.** A model, as tester.

**Symptom.** A node that was killed 0.5 s after each catch-up kept its stripes through 12 starts (CORE-13).

**Cause.** The first report of each process that had caught up reset the node's time as unavailable.

**Fix.** The leader counts the processes that answer and then refuse connections. After three, and `replace_node_after` since the first, the node
is failed. The count and the failure end when one process has answered for 60 s, or for `replace_node_after` if that is shorter.

**Test.** Case TA3. The finder's trigger, fsync errors in the store (7e9fec5), also fails without the fix, and passed 4 of 4 runs with it.
Its result depends on timing, however: such a node stays up while it has nothing to write, so moves onto it still begin repeatedly, and
`stripe_count` includes them. Their stripes keep three other replicas.

**Cost and limits.** A repaired node gets stripes back up to 60 s later. A new leader counts from zero, and a host that drops
connections between the starts, instead of refusing them, is not counted.
