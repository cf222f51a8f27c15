# Replacing a dead voter

A model wrote and tested this.

## The problem

Six nodes in three zones have five voters, two of them in each of two zones. After the loss of such a zone, the three others were all
indispensable until `replace_node_after`. A dead voter also stayed electable for that long, so every poll waited for it (V14).

## Options

| Option | Result |
|---|---|
| Nine voters, or five zones | Needs nodes that the cluster does not have |
| The consensus crate drops silent voters by itself | Not built. It would work below level 5, but needs a second copy of the zone rules, and the status would call each stand-in a node in the wrong role |
| **The ledger records the silent nodes, and `choose_voters` leaves them out** | Chosen. One command, and the convergence of the membership is unchanged |
| Shrink from five to three at once | Tolerates the same failures as four, but only one damaged disk. The model shows that four tolerate two |
| Shrink to two | Rejected. If one of the two is then lost for good, the third node's return gives no quorum, even with an operator |

The delay is 4 s, the time in which a leader with broken links hands over instead of replacing healthy nodes. A node is recorded only while
a committed voter is down, so a learner's failure writes no entry.

## Results

In the simulation, 8 s after each of the 15 pairs has failed no failed node votes, and the other four resume from a power loss without an
operator. The ledger survives all 12 combinations of a zone and, 8 s later, another node, and returns to five voters in three zones
(`crates/server/tests/simulated/voters.rs`).

## Costs and limits

- While there are three voters, one damaged disk is tolerated instead of two. That state used to begin only after `replace_node_after`.
- A voter that was dropped does not count at the instant of its return, but only after its promotion.
- Below level 5, as during an upgrade, a voter is replaced only after `replace_node_after`.
- A voter that answers but cannot write also keeps its vote for that long.
