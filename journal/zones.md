# Distance, failover and bytes that are sent twice

A language model wrote this design, its code and its tests. All data is synthetic.

## Method

`experiments/zones/run.py` runs `deadline-burst` with 60 sites and 80 KB experts on six nodes in three zones, with 8 s rounds on tmpfs. The runs used
development builds on a shared machine of 32 cores, at load averages of 20 to 110, so differences below 0.3 s mean little. Each figure is one run.
"Before" is 6c194703 with the simulator's zones, whose transfers and close are those of 565a8f95. The ledger's pipelining and quicker
elections landed in between, so the middle rows show these changes without them.

The simulator delays a site's traffic in the site's own link, and the nodes' traffic in TCP relays.
**What failed:** a relay found a connection's node in `/proc/net/tcp`. With 15,000 sockets on the machine that took 0.3 s, handshakes timed out, and
their repetitions kept the relay's queue full. It now asks sock_diag for the one socket.

## The round trips of a round

| Healthy, rounds 2 to 6, p99 in s | Overhead | Sync | Upload | Commit | Close to publish |
|---|---|---|---|---|---|
| Before, 0 ms | 0.36 to 0.49 | 0.10 to 0.17 | 0.07 to 0.11 | 0.07 to 0.15 | 0.10 to 0.15 |
| Before, 70 ms | 1.68 to 2.07 | 0.45 to 0.77 | 0.40 to 0.44 | 0.42 to 0.45 | 0.44 to 0.55 |
| Nearest zone, and no barrier after a publication | 1.30 to 1.47 | 0.36 to 0.52 | 0.34 to 0.43 | 0.38 to 0.46 | 0.34 |
| Also with the pipelined ledger | 0.97 to 1.23 | 0.16 to 0.27 | 0.25 to 0.38 | 0.27 to 0.42 | 0.30 to 0.35 |
| The same at 0 ms | 0.19 to 0.38 | 0.07 to 0.13 | 0.06 to 0.09 | 0.04 to 0.09 | 0.03 to 0.08 |

So 70 ms add 0.8 s instead of 1.4 s. That is the eleven round trips that remain: about 3.5 for the begin and the first copy, which a long upload hides; 3.5 for the
confirmation and the commit; 3.5 for the close, the hashes and the publication; and half of one until a follower knows the version.

My own version of the long poll kept a cancelled barrier alive without polling it, which blocked later barriers for seconds. Only some seeds of one test showed it.

## The nearest zone

| Option | Verdict |
|---|---|
| Measure every node | 100 connections for each site of a large cluster, and noise would separate equally near nodes |
| Follow the shortest queue | A site's queues are those of its own link |
| Measure one node of each zone | **Chosen.** Nodes of a zone are equal by construction, and a cluster without zones behaves as before |

The sites' bytes that cross zones fell from 0.67 to 0.00 of the uploads and of the downloads. All bytes between zones fell from 2.91 to 2.24 for each uploaded
byte. The excess over 2 is the ledger and the framing of chunks that have only a few KB here. Each zone's replica now prepares the download, so a stripe is encoded three times.

## The close

A killed follower delayed no upload, but the close waited 1.5 s for every absent site and 6 s for every upload, in each round while it stayed down.
A failure can delay only a site that has not heard of it. So every response names the down nodes, and a site declares whether it has repeated a request.

| Wait of the close, and p99 overhead, in s | Before | These changes | Also with the ledger's |
|---|---|---|---|
| Rounds after the failure of a node, 70 ms | 0.75 to 1.19; 2.8 to 3.3 | 0; 1.6 to 1.8 | 0; 1.5 to 2.0 at load 82 |
| A follower is killed, 0 ms | 0.24, 1.00; 1.3, 1.5 | 0, 0 | 0, 0; 0.32, 0.48 |
| The leader is killed | 0.90, 0.56; 2.1, 2.1 | 0.64, 0.60; 2.0, 2.3 | 0, 0; 0.36, 0.42 |
| A follower pauses | 0.64, 0.62; 1.5, 1.7 | 0.10, 0.44; 1.3, 1.9 | 0, 0.10; 0.91, 1.36 |
| The leader pauses | 1.03, 0.71; 2.6, 2.3 | 0.57, 0.71; 2.4, 2.5 | 0, 0.05; 1.18, 1.79 |
| No fault in the same run | 0.52 | 1.09 | 0.25, 0.70 |

The close no longer waits for absent sites beside a node that refuses connections either. With that, and two faults of each kind in one run:

| p99 overhead in s; the close's wait | No fault | Leader | Follower |
|---|---|---|---|
| Cut off, 0 ms, before | 0.83 | 2.8, 2.4; 1.0, 0.65 | 2.1, 1.6; 0.67, 0.54 |
| Cut off, 0 ms | 0.53, 0.63 | 1.2, 1.3; 0.05, 0 | 1.3, 1.2; 0 |
| Killed, 70 ms, before | 1.7 | 4.2, 4.8; 1.2, 1.5 | 2.9, 3.6; 0.8, 1.5 |
| Killed, 70 ms | 1.2 | 1.6, 1.5; 0 | 1.9, 2.1; 0 |
| SIGTERM, 70 ms | 1.1, 1.4 | 1.4, 1.6; 0 | 1.5, 1.8; 0 |
| Paused, 70 ms, before | 1.7 | 4.8, 4.8; 1.6, 1.7 | 4.7, 4.1; 1.5, 1.5 |
| **Paused, 70 ms: the target of 1 s more is missed** | 1.2 | 2.8, 3.3; 0.7, 1.0 | 2.6, 2.6; 0.5, 0.6 |

A pause costs the sites at that node 0.9 s: the probe, and then the request in another zone. The fault follows the fifteenth acknowledgement, which at that distance is about
a second before the deadline, so the close must also wait for sites that may be stuck, and everyone pays for that wait.

- **Wrong guess:** that a failure from an earlier round needs no wait at all. A new process that began 0.5 s before the deadline spent 0.6 s on the silent node, and was deferred.
  After a second without any response, a client now asks a second node which are down. A full probe instead delayed the next real one, and failed two tests.
- A commit at a silent node is repeated once its probe is 100 ms overdue, before the node counts as down.
- Thresholds add a multiple of the least round trip of the last ten minutes. With one region at 30 Mbps, both of its nodes are now named as slow, against 0 or 1 before.
  That run still had 4 elections and 40 reports of a down node.
- With 150 sites and the kernel's TCP at 70 ms, 565a8f95 delayed 4 of 6 closes without a fault, and this build none of 24 in five runs. **Unexplained:** two of those runs
  had 5 and 6 false reports of a down node, and the one run of 565a8f95 had none. The harness's packet router during the first sync is the suspect, which was not confirmed.
- 400 new seeds of `--punctuality` pass. They have no distance between the nodes.

## A long link between nodes

One node replicates to two peers 70 ms away, through the kernel's TCP in network namespaces, with `tcp_wmem` at its default of 4 MiB.

| Link | 565a8f95 | Several connections and a window that follows the rate |
|---|---|---|
| 1 Gbps, BBR | 35 MB/s | 112 MB/s, or 90% |
| 1 Gbps, Reno | 44 MB/s | 109 MB/s, or 87% |
| 1.5 and 2 Gbps | | 98 to 127 MB/s |

The right column is the link's counter between 10% and 90% of the bytes, and the left one the clients' mean. The last row measures the machine: without any delay or limit, the same
harness reached 124 to 198 MB/s. By calculation, connections alone would stop at the old window's 12 MiB in 70 ms, or 180 MB/s, and the window alone at one connection's 42 MB/s.
Setting `SO_SNDBUF` was not tried, because `wmem_max` caps it below the default's autotuning. CUBIC could not be selected in the namespaces.

The window also holds at most 2 s of the measured rate, which fixed [M2b](bugs/bug-M2b-repetitions-keep-slow-links-full.md).

## Bytes that were sent twice

On separate machines, uploads took 4.1 bits a parameter against 3.7. Hedging was the suspect. `experiments/slow-nodes/run.py` repeats that overload at a twelfth of
its size: 32 sites, and 16 MiB instead of 192 for each node's uploads.

| Nodes' links; memory | Before | With the warning of low memory |
|---|---|---|
| 120 Mbps; 192 MiB | 0.06% repeated | |
| 120 Mbps; 16 MiB | 2.9%: 140 refusals, 71 hedges | 0.7%: 49 refusals, 5 hedges |
| 80 Mbps; 16 MiB | 3.2%: 168 refusals, 62 hedges | 0.6%: 27 refusals, 20 hedges |

**So the cause was refusal for lack of memory,** after the chunk had been sent. Hedges appeared only with refusals. This reproduces a third of the 10% of the separate
machines, whose report did not count repetitions yet. The remainder are chunks that start before the first response.

## Slow replies

At the full size, 565a8f95 left the uplink idle for 11% of an upload, with a p99 of 6 s for a chunk. A window of unacknowledged bytes fills with such chunks. The bytes that are still
unsent cannot be observed, because the sockets take whole chunks. So a chunk leaves the window once later ones have delivered twice its size.
These are shares of the link in the fluid model of `transfer/tests.rs`, where 95% is the limit:

| Replies | Before | After |
|---|---|---|
| One in 20 takes 6 s | 93 | 94 |
| Three in 10 take 3 s | 45 | 84 |
| Every second one takes 2 s | 25 | 89 |
| All take 0.5 s; 1 s; 2 s | 91; 27; 15 | The same |

The last row is unchanged on purpose: if every reply is slow, the cluster is overloaded, and more bytes in flight only fill its memory.

## The plan after a failure

On separate machines at 1998d58d (400 sites, six nodes, three regions), the upload window was 8.5 s in healthy rounds and rose to 18 s with two nodes down. It was still 16 and 13 s after
they had returned. Those two rounds were then unsaturated, so it fell to 2 s just as a zone failed, and that close waited 10.5 s. The plan from before a failure of at least 6 s now
returns with the nodes. Only a unit test covers that. **Open:** the window falls to a quarter after two unsaturated rounds although the same bytes saturated the cluster before,
and the first round of a failure keeps the plan of all nodes. In that run, with five nodes paused at some time, 5.4% of the uploads were repeated; their causes were not separated.
565a8f95 repeated 15% on the same machines. Its healthy rounds had a p99 overhead of 14.6 and 14.2 s, against 14.6 and 12.8 s, and its closes waited less: 0 and 1.3 s against 2.5 and 1.8 s,
with a window of 10 to 11 s against 8.
