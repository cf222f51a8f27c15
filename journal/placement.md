# Placement of stripes, and moves between nodes

## The problem

Any expert can become hot, so its stripes must load all nodes evenly. But a submission touches so many stripes that it
waits whenever any replica set has lost two nodes, so there should be few pairs of nodes that share a set. With three
random replicas for each of 5,120 stripes, every pair of 12 nodes shares one, and 95% of the pairs of 100 nodes do
(arithmetic).

## Initial placement

Fixed groups of three minimize the pairs, but leave nodes idle unless their number is a multiple of three. A ring, in which
stripe `s` takes positions `3s` to `3s + 2`, fits any number but breaks the zone rule when zones differ in size. The rule
in use gives each replica to the least recently used node of the least used zone. It yields fixed groups where they exist,
the ring otherwise, and stays correct for uneven zones. The leader is the replica that has led least.

Counted for 5,120 stripes, four to an expert:

| Nodes | Zones | Replica sets | Pairs that share a set | Chance that two failed nodes block a stripe |
|---|---|---|---|---|
| 5 | none | 5 | 10 of 10 | 100% |
| 5 | 3 | 2 | 6 of 10 | 60% |
| 12 | none, 3 or 4 | 4 | 12 of 66 | 18% |
| 99 | 3 | 33 | 99 of 4,851 | 2% |
| 100 | none | 100 | 200 of 4,950 | 4% |
| 100 | 3 | 1,122 | 2,277 of 4,950 | 46% |

The last row is the weak case: zones of 34, 33 and 33 nodes drift against each other. Repeating the first 100 sets would
fix the pairs but give some nodes a third more load than others, so it was not done. Use zones of equal size. With three
zones each holds a third of all replicas, so on five nodes the one that is alone in its zone holds every stripe.

## Moves

Recomputing the initial placement for the new set of nodes would keep the sets few, but moves nearly everything, which at
full size is terabytes of retained chunks. The planner moves as little as it can instead. It prefers, in order, fewer
replicas in one zone, an even spread of the stripe's own expert, and an even total load.

The first balancing rule moved a replica from any node that held two more than the target. Adding a thirteenth node took
411 moves to give it 236 replicas: the first set of every expert was drained, and then refilled from the others. Taking
only from the fullest node of a zone gives exactly 236. The table is for that rule; ingest-scaling.md has its successor, which
also follows the nodes' capacities.

| Nodes, zones | A node fails: moves, then sets | It returns: moves, then sets | A node is added: moves for replicas, then sets |
|---|---|---|---|
| 5, none | 3,328, 4 | 3,072, 10 | 2,560 for 2,560, 11 |
| 12, none | 1,512, 14 | 1,280, 8 | 1,181 for 1,181, 16 |
| 12, 3 | 1,280, 6 | 1,280, 4 | 1,024 for 1,024, 8 |
| 12, 4 | 1,976, 14 | 1,740, 25 | 963 for 960, 10 |
| 99, 3 | 166, 64 | 155, 97 | 150 for 150, 66 |

A node of 12 holds 1,280 replicas, so a failure costs up to 54% more moves than necessary, for rebalancing afterwards. The
price of minimal movement is that sets multiply with each change, and nothing merges them again. One plan took 50 ms on 12
nodes and 0.5 to 0.8 s on 100, in a development build on a heavily loaded machine; it runs outside the ledger's lock, and
only when the nodes, their liveness or the epoch have changed.

During a move, a commit needs majorities of the old and the new set, so a dead incoming node can turn one further failure
into an outage. The planner aborts a move as soon as that is the case, and otherwise when the node is declared failed.

## Voters

Five voters are chosen across zones, preferring the current ones. The first rule kept five whenever five nodes existed. The
deterministic simulation showed that it could choose a failed learner, which the group can never promote. Five voters now
require five nodes that have not failed.

## Liveness

The leader sends a heartbeat every 150 ms, and four without an answer mark a node down. Counting ticks rather than elapsed
time means that a leader which was itself paused accuses nobody when it resumes. Followers count the leader's silence in
the same way, since no heartbeat can report it. In simulated time, all nodes report a paused node within 750 ms, whether or
not it led.
