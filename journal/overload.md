# An overload that collapsed

A model wrote this entry. All data is synthetic.

## Problem

600 lossless sites with experts of 100 KB and 12 s rounds, against three nodes that share **one** core: about three times what that core can store. The sites ran in five
processes on five other cores, and all files were on tmpfs. The machine was loaded by other work, at a lower priority. Each column is one verified run of `deadline-burst`.

| | Commit 4f967ce3 | With the changes below |
|---|---|---|
| Upload bytes that were sent twice | 67% | 0.3% |
| Bits on the sockets for a parameter of 21 | 37.3 | 22.3 |
| Log lines that name a new leader, with those of the start | 38 | 4 |
| Reports of a node as down | 18 | 0 |
| Requests that a client abandoned because "the node is down" | over 15,000 | 27 |
| The nodes' CPU seconds for a GB | 50 | 34 |
| Time for the three rounds | 106 s | 61 s |
| On time | 7% | 35% |

The clients' logs showed the chain. Heartbeats and Raft messages waited in the scheduler's queue behind thousands of site requests, so the leader reported healthy
nodes as down and lost elections. Clients then abandoned their transfers and sent them again. Their own probes did the same, because they judge a silent node by another's latency, and
overloaded nodes differ by seconds. So the collapse was no regression of one release: it followed from sharing one queue.

## Changes

1. **Clients have their own runtime.** The peer listener, the ledger, the controller and the connections of the control lanes stay on the first. The kernel then
   gives those threads their share however long the other queue is. A lower priority for the clients' threads was rejected, because they hold the ledger's read lock.
2. **The node measures that queue,** by timing an empty task. Late heartbeats had been the close's only evidence of unread requests, and change 1 removes it.
   The measurement also makes a burst of syncs an overload, which only delayed chunks did before.
3. **In an overload only the cluster's view counts.** A client sends no comparing probes, abandons no attempt unless the node is reported as down, and hedges after 32 s.
   That replaced the rule that derived an expected silence from the longest transfer.
4. A chunk that overtakes its begin waits for it, instead of being refused after 0.5 s.

I measured the four together only. Batching small exact stripes into one request also cut the requests sixfold in that run, and so has a part in its CPU figure.
It was withdrawn, because it matters only for experts below 256 KB.

## What remains

The nodes serve all uploads alike, so in the first round of an overload, which has no plan, nearly all finish late together. A submission that is late by one round is deferred and merged.
In this run 518 of 600 took over two rounds and were refused as stale, so their bytes were wasted. Serving the oldest submission first would merge about two thirds of them.
Admission at the begin cannot do that, because a burst has begun before any queue exists. Holding the replies to the younger submissions could, without memory, and was not built.
