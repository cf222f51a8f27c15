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
fix the pairs but give some nodes a third more load than others, so it was not done; [feature level 5](#few-sets-for-any-zones) has another rule. With three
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

## Few sets for any zones

A language model wrote this section's design, code and tests. It replaces the rules for balancing above.

**The initial placement** of unequal zones lays the nodes' quotas end to end and cuts that line into three rows. A column is a stripe, and a
new set begins only where a node ends. Zones of 34, 33 and 33 get 66 sets and 165 pairs. That is the minimum for equal loads within a zone:
the weights 1/34 and 1/33 force a connected graph between two such zones, hence 66 pairs twice, and 33 between the equal ones. One set for each
node of the smallest zone would give 101 pairs, with two nodes at half load. Equal zones keep the ring, which spreads each expert best. So do
unequal ones unless the rows have fewer pairs: 99 nodes in four zones have 99 on the ring and 196 in rows.

**The planner** computes each node's quota, and moves stripes by set instead of one by one:

1. From a node above its quota to one below, the smallest sets first and into existing sets if possible. A returning node thus takes back what
   its failure scattered, and three new nodes take the same stripes and form one set.
2. Through a third node, if zones or shared sets leave no direct move.
3. With over two sets for each node, two nodes exchange equally many stripes so that a set disappears.

Counted for 5,120 stripes by `cargo test -p moefed-ledger measure_replica_sets -- --ignored --nocapture`, and by the same function at 565a8f95.
Each cell has the pairs that share a stripe, then the moves. Capacities are 50 to 150. In the last column a fifth of the nodes fail one by one.

| Nodes, zones (pairs) | Release | New | One fails | It returns | One is added | Capacities | A fifth fails |
|---|---|---|---|---|---|---|---|
| 5, 3 (10) | 565a8f95 | 6 | 5; 2,560 | 8; 2,560 | 10; 2,560 | 8; 372 | 5; 2,560 |
| | Now | 6 | 5; 2,560 | 6; 2,560 | 6; 2,560 | 7; 372 | 5; 2,560 |
| 6, 3 (15) | 565a8f95 | 6 | 6; 2,560 | 10; 2,560 | 12; 1,707 | 12; 471 | 6; 2,560 |
| | Now | 6 | 6; 2,560 | 6; 2,560 | 10; 1,706 | 10; 471 | 6; 2,560 |
| 25, 3 (300) | 565a8f95 | 152 | 134; 640 | 128; 568 | 153; 568 | 175; 2,009 | 105; 4,028 |
| | Now | 40 | 52; 569 | 42; 568 | 55; 568 | 78; 1,930 | 72; 3,311 |
| 50, 3 (1,225) | 565a8f95 | 561 | 558; 340 | 568; 301 | 531; 301 | 675; 1,995 | 470; 3,580 |
| | Now | 81 | 110; 302 | 83; 301 | 111; 301 | 177; 1,947 | 182; 4,389 |
| 99, 3 (4,851) | 565a8f95 | 99 | 161; 166 | 225; 155 | 165; 150 | 1,004; 2,068 | 1,330; 3,248 |
| | Now | 99 | 161; 156 | 101; 155 | 165; 150 | 290; 1,949 | 420; 5,189 |
| 100, 3 (4,950) | 565a8f95 | 2,277 | 2,211; 158 | 2,245; 151 | 2,278; 150 | 2,511; 2,182 | 1,716; 3,400 |
| | Now | 165 | 227; 151 | 167; 150 | 228; 150 | 366; 1,947 | 347; 6,776 |
| 6, none (15) | 565a8f95 | 6 | 10; 3,584 | 15; 2,560 | 14; 2,195 | 10; 2,198 | 10; 3,584 |
| | Now | 6 | 10; 3,584 | 15; 2,560 | 12; 2,194 | 9; 2,198 | 10; 3,584 |
| 25, none (300) | 565a8f95 | 50 | 87; 745 | 110; 614 | 75; 590 | 212; 2,014 | 189; 3,868 |
| | Now | 50 | 86; 825 | 84; 614 | 74; 590 | 99; 2,561 | 92; 6,212 |
| 100, none (4,950) | 565a8f95 | 200 | 396; 163 | 486; 154 | 300; 152 | 1,905; 2,231 | 2,716; 3,465 |
| | Now | 200 | 386; 154 | 206; 153 | 298; 152 | 388; 1,949 | 465; 10,761 |
| 25, 4 (300) | 565a8f95 | 50 | 92; 719 | 105; 630 | 69; 590 | 171; 2,039 | 143; 4,412 |
| | Now | 50 | 91; 1,354 | 90; 978 | 79; 824 | 86; 2,239 | 82; 8,797 |
| 50, 4 (1,225) | 565a8f95 | 100 | 248; 403 | 285; 312 | 140; 304 | 531; 2,026 | 566; 3,871 |
| | Now | 100 | 191; 675 | 181; 391 | 157; 428 | 195; 2,040 | 238; 10,120 |

The loads are equal to within one stripe in both, wherever the zones permit it. Five nodes in three zones put every stripe on one node under
any rule, so provisioning warns instead. A single change still adds up to two pairs for each node: the fewest moves touch every node of a zone.

**The cost** is moves. Step 3 makes a long series of failures up to three times as expensive, and with four zones a single failure takes up to
1.9 times the moves, because few sets offer few direct ones. Those further moves are optional, and follow the replacement.

**Planning time**, from `measure_planning_time`, in a development build. These are single wall times at a load of 70 (565a8f95) and of 200 on 32 cores.
565a8f95 ranked 300 moves for every stripe of 100 nodes, which would take about 230 s at the largest size. It is now one pass over the stripes, a heap
of the nodes for the quotas, and a ranking only for the stripes that move.

| Stripes, nodes in three zones | Nothing to move | A node fails | It returns |
|---|---|---|---|
| 20,500 on 100, 565a8f95 | 3.8 s | 3.7 s | 3.7 s |
| 20,500 on 100 | 0.03 s | 0.10 s | 0.02 s |
| 1,247,236 on 6 | 0.25 s | 8.0 s, for 623,618 moves | 8.1 s |
| 1,247,236 on 100 | 2.8 s | 9.3 s, for 36,684 moves | 2.5 s |

| Tried | Result |
|---|---|
| Halve the difference between any two nodes, instead of step 2 | 1,860 moves instead of 1,354 for a failure among 25 nodes in four zones, and loads three stripes apart. Some expert had three of its four stripes on one node |
| Recompute the three rows after each change (not built) | Always the fewest sets, but every later node shifts: about 8 times the moves in a zone of 33, and a quarter of all data without zones (estimated) |
| Rebuild the family from the largest sets (not built) | The target changes while stripes are on their way to it, so planning need not end |

## Voters

Five voters are chosen across zones, preferring the current ones. The first rule kept five whenever five nodes existed. The
deterministic simulation showed that it could choose a failed learner, which the group can never promote. Five voters now
require five nodes that have not failed.

## Liveness

The leader sends a heartbeat every 150 ms, and four without an answer mark a node down. Counting ticks rather than elapsed
time means that a leader which was itself paused accuses nobody when it resumes. Followers count the leader's silence in
the same way, since no heartbeat can report it. In simulated time, all nodes report a paused node within 750 ms, whether or
not it led.
