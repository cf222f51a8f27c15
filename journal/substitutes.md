# Substitute replicas

A language model wrote this design, its code and its tests.

## The problem

With two replicas of a stripe down, 565a8f95 acknowledged nothing and published nothing. After 30 s it began a move, but a move needs a
majority of the old replicas too, so it helped only once the incoming node had copied all history, at the background rate.
On separate machines, two paused nodes of six left 116 of 400 sites in their round.

## The design

A stripe keeps its three `replicas`. While they lack a majority, the ledger adds `substitutes`, and any two of the replicas and the
substitutes are a majority. A substitute is an ordinary holder, so the code that replicates, confirms, repairs, merges, agrees on hashes,
serves downloads and accounts for space treats it like the incoming node of a move. When all replicas are complete again, the substitutes
become `former_substitutes`, which hold the stripe but do not count, and then they leave.

## The safety argument

Chunks and weights are immutable and carry their hash, and the ledger alone orders commits and publications. No reader consults a
quorum to learn the latest value, so two write quorums need not intersect. A reader needs any one copy, and finds it among the holders.
P1 is therefore one invariant. `q` is the size of a majority of the replicas, which is 2.

> **Every committed chunk and every retained version is durable on `q` of its stripe's replicas, substitutes and former substitutes.**

Without substitutes, this is the old P1. Every change to a stripe gives it a new epoch, and these are all the entries that matter.

| Entry | Why the invariant holds after it |
|---|---|
| A commit or a publication | Its proposer found the blobs on a majority of some epoch, and the ledger refuses it if a stripe has changed since. A node confirms only after it has applied that epoch, so it is not about to release the blob |
| A substitute is added, or becomes a former one, or counts again | The set only grows or stays |
| A move begins or is aborted | Its incoming node is not in the set, unless it is a substitute, and then it stays one |
| `CompleteMoves` removes the outgoing node and the former substitutes | See below |

Call the other holders the *remaining* ones. `has_majority` is true only if `q` remaining holders have the blob: a former substitute never
counts, and the outgoing node counts only in the old half of a joint majority. So the blobs of the current epoch survive the removal.
For those of earlier epochs, `q` remaining holders must have reported, under the current epoch, that they hold everything. The incoming
node's report alone suffices only if the stripe has no substitutes of either kind, as before.

That is why a substitute leaves in two entries. With one, a chunk could be committed on a replica and the substitute between the
replicas' reports and the entry, and it would be left with one copy.

| Concern | Answer |
|---|---|
| P2, P4, P5 | They depend on the ledger's order alone, which placement does not touch |
| P3 | The substitute computes the weights itself, from the base and the round's chunks, which it verifies against the ledger's hashes. Two equal hashes from different nodes are still required |
| A false suspicion | It adds a holder and removes none. Two groups of nodes may each be a majority, but only the ledger commits |
| Flapping | A former substitute has kept its data, and counts again after one entry. No data is deleted until the replicas are complete |
| The failed nodes return intact | They fetch what they missed, report that, and the placement is exactly the one before the failure |
| They return with old or empty disks | The same: they report only what their stores hold. The substitutes stay until then |
| They never return | After `replace_node_after` ordinary moves replace them, preferably by the substitutes. Those moves complete although the old replicas have no majority |
| The survivor lacks a chunk | No hash is reported, so the round waits, and the status names the chunk. The site sends it again from its spool |
| The survivor lacks the latest weights | It recomputes them from the retained chunks. If it lacks one of those too, the stripe waits for a failed node |
| Disk space | The account counts a substitute like any holder. A suspicion of one second releases no history: a node without space takes a stripe only through the move that begins after 30 s |
