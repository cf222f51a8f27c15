# Design of the simulator

The checker must recompute every version from the sites' own deltas. A full-size round has 400 GB of them, on machines
that share no file system. Only the chosen designs were built; the alternatives were rejected by arithmetic.

| Problem | Rejected | Chosen |
|---|---|---|
| Getting the deltas to the checker | Keeping them: 400 GB a round. Reading them back from the cluster: it would trust what is being checked. | Regenerating them. A delta is a function of the seed and its base, and the checker recomputes the base too. Each site records a hash of the weights that it really trained from. A 3,600-submission history took 8.1 MB. |
| Normal values with the same bits on every CPU | A ziggurat or Box-Muller: they call `exp` and `ln`, whose last bit depends on the C library. | A counter hash and an inverse distribution function made of `+ - * /` and `sqrt`, which vectorizes. Its deltas encode to 21.0 bits a parameter. |
| Delta generation in a round's wall time | A barrier between rounds: it gives the nodes idle time that another system does not get. Generating all rounds in advance: 30 GB at 400 sites. | It stays in `wall_seconds`, which errs against moefed, and is reported beside it. It is never site time. |
| Coordinating machines | A coordinator with its own protocol. | The cluster's rounds are the only channel. A cluster is created with a one-year round, and the run starts when the observer sets the real length. |
| `isolate` without privileges | A switch in the node: a production binary must not have one. | TCP relays, only for workloads that need them. `/proc` tells which node a peer connection comes from. |
| When a version is published | The ledger's timestamp: it precedes the commit of its own entry. | When the first client learns of it. A site that learns later pays the difference as sync overhead. |

## What failed

- Killing and waiting for one site process after another took more than a minute for 400 sites on a loaded machine,
  because the survivors competed with each exit. All are now signalled before any is waited for.
- Each role of a distributed run kept the deployment directory's lock, so a second role on the machine blocked forever.
- The soak's faults hid the growth of memory; see [soak.md](soak.md).
