# Immutable chunks against one Raft group per expert

`experiments/raft_per_expert` has left the tree, and is in commit 230fec8.

## Problem

The obvious way to replicate an expert's sum is a Raft group with the deltas in its log. moefed keeps payloads out of
consensus instead: chunks go to a majority of three replicas in any order, and one ledger entry commits a submission.
That needs a reconciler, so the simpler design deserved a measurement.

## Prototype

`experiments/raft_per_expert` runs 256 groups of three on the product's own TLS transport, Raft layer, codec and sum,
and verifies every expert's hash. It omits what the design would still need, all in its favour: a transaction across the
10 to 40 groups of a submission, the close, snapshots, downloads, and the sites' encoding. Against it, the Raft layer is
tuned for one small group: it writes through the page cache and does not merge heartbeats across groups.

Both ran on one 8-core virtual machine, alternately, three times, with the same sites and experts and 1 MB experts. The
chunk figures come from `moefed simulate` on commit d67378d, whose site processes encode and download on the same cores.

| | Raft per expert | Chunks |
|---|---|---|
| `meridale`, 60 sites, unthrottled, 5 nodes: time to ingest 1.45 GB | 7.1, 9.8, 10.7 s | at most 5.8, 7.3, 8.1 s* |
| The same: server CPU per GB | 35, 47, 54 s | 16, 19, 20 s, with downloads and publication |
| The same: peak node memory | 1.0 GB | 1.1 to 1.2 GB |
| `hot-experts`, 200 sites, 12 nodes: time to ingest 2.0 GB | 11.1, 11.4, 12.5 s | at most 12.9, 15.0, 17.4 s* |
| The same: server CPU per GB | 38, 39, 43 s | 16, 19, 21 s |
| The same: busiest node over the mean | 1.16 | 1.00, 1.03, 1.07 |
| Hottest leader killed, 20 sites at about 20 Mbps: worst delay | 0.81, 0.83, 0.88 s for one delta | 0.66, 0.76, 0.82 s for a site's whole round; at most 0.19 s in the upload |
| CPU with no load | 2.5 to 4.3 cores | not measured here |

\* The sum of the slowest encode, begin, upload and commit of any site, which is an upper bound. The slowest upload alone
took 2.8 to 3.7 s with 60 sites and 5.1 to 7.1 s with 200. The throughput rows therefore show no clear winner at 200
sites: 200 site processes on 8 cores are the bottleneck of the chunk run.

## Decision

Chunks stay. They take about half the CPU, balance a hot expert over all nodes, and fail over without an election. In the
prototype's `hot-experts` runs, one delta waited 9.6 to 10.7 s of an 11 s run, because a hot group's single log orders
all its deltas.

A wrong guess: I expected elections to dominate the prototype's failover. With pre-vote and an 800 ms timeout, the 51
groups that lost their leader all recovered within 0.9 s. The idle cost was the surprise: 256 groups' heartbeats used a
third to a half of the machine. Merged heartbeats would remove most of that, and with it part of the CPU gap.
