# Requests and round trips

## The problem

Quantization took the link floor of 40 sites from 12.7 s to 2.06 s, and a chunk of a 1 MB expert to 27 KB. The 0.5 s beyond the floor
became a fifth of the round. These are medians at a 30 ms round trip, before any change:

| Phase | Round trips | Measured beyond link time | What else it waits for |
|---|---|---|---|
| Sync | 1.5 | 68 ms | A read barrier, the first encoding and the last decoding |
| Encode | 0 | 29 ms | |
| Begin | 1 | 48 ms | The manifest's link time and one ledger entry |
| Upload | 1 | 59 ms | The store's commit interval of 20 ms |
| Commit | 1 | 40 ms | The replicas' reports and one ledger entry |
| Close to publish | 0 | 206 ms | Two copies of 210 MB of weights on one disk of 2 GB/s |

So round trips are 135 ms, and the disk is more. A profile of 60 unthrottled sites had 44 CPU s on the nodes and 42 on the sites. On the
nodes, the codec, sums and hashes were a fifth, and the kernel a third.

## Options

`experiments/round-trips` has a prototype of each behind a switch, as a patch against the first version of the quantized encoding. Each
ran once, on a 32-core machine whose host was busy during the first half of the runs. Without any option, the throttled round was 633 and
496 ms above its floor, and the unthrottled one took 3.54, 2.24, 2.14 and 1.63 s. Totals therefore prove little, and the table gives the
phase that an option changes.

| Option, by itself | Effect | Kept |
|---|---|---|
| Chunks do not wait for the begin | Begin 48 to 1 ms | Yes. It is 45 lines, and the commit already lists what is missing |
| The commit follows the last chunk, and replicas wait for it | Round 434 ms above the floor; at most one round trip | No. A lost chunk would cost every such commit its whole wait |
| The waiting sync is answered with the data | Round 400 ms above the floor | No. A request waits for each stripe, which is 1.2 GB at 4,000 sites, and the site lacks the manifest that names the data |
| Downloads are encoded before the publication | Sync 68 to 63 ms, publication 206 to 227 ms | No. Encoding already overlaps the link |
| No commit interval in the store | Upload 59 to 46 ms | Halved instead, so that a disk with few IOPS still serves the ledger |
| Publish before the weights' fsync | Publication 188 to 55 ms, unthrottled | No. Retention and full disks would have to keep the round's inputs until a later entry says that the weights are durable |
| A cache of 1 GiB; sites decode on their async thread; no purging of free pages | 1.63, 1.61 and 1.77 s unthrottled | No |
| Batches between nodes; of uploads; of downloads; one stripe an expert | 2.20, 1.92, 1.60 and 2.17 s unthrottled, within the noise | See below |

The last two rows together, without the single stripe, gave 1.54 s and 55 CPU s on the nodes, against 1.63 s and 66.5 on the then quiet host.

## Batches: the wrong conclusion

From those runs I concluded that batches do not pay. That holds only where the sites share the nodes' cores and loopback carries the
packets. With 1,000 sites and 50 KB experts they did:

| | Round above its floor | Upload | Sync | Nodes' CPU | Bits up |
|---|---|---|---|---|---|
| No batches | 2.38 s | 536 ms | 600 ms | 57.5 s | 4.43 |
| Between nodes | 2.19 s | 538 ms | 573 ms | 47.4 s | 4.42 |
| Also uploads and downloads | 1.71 s | 264 ms | 342 ms | 36.9 s | 4.19 |

And on separate 4-core machines a burst was limited by the cost of each message (separate-machines.md). So both kinds of upload batch were
built. A site joins up to eight chunks of at most 40 KiB that have the same first replica. A node sends at most one partial batch to a peer in
10 ms, and the first at once. A limit on batches in flight would adapt better, but one copy that waits for its base would then hold up all later ones.
Full-size chunks, at 220 KB, take neither path.

Downloads remain one request a stripe. Their batch needs a framed response, and admission and forwarding for each part. It is the next
option to try for small experts.

## What remains

The round is now 0.40 to 0.42 s above its floor. Twice the speed of the 4-bit peer would be 2.03 s, which the links alone take.
Unthrottled, the nodes' 22 CPU s a round and as much on the sites are 1.35 s of 32 cores, and the publication adds 0.2 s. A fifteenth
of Flower's round is 1.57 s, so it needs less CPU time, not fewer round trips. About a fifth of the sites' part is the generation of deltas.

The p99 overhead of a quantized `deadline-burst` is 0.58 to 0.81 s against a target of 0.5 s. An earlier run had the phases: 0.22 s for the
publication, and a sync of 0.2 s, at p99 0.4 s, while all sites decode and generate deltas on the same cores. Publishing before the fsync is the
largest remaining gain. A paused shard leader costs 1.21 to 1.62 s against 1.5 s. In that earlier run the slowest commit took 1.0 s, which
is the probe delay and its grace period. Shorter ones were not tried, because a false alarm resends chunks.

## The third unthrottled round

Lossless rounds took 3.67, 3.41, 10.82 and 7.90 s. I suspected the discards of the first deleted round. But `/proc/diskstats` showed none
until the slow round had nearly ended. The disk wrote 1.3 to 2.0 GB/s for the first 11 to 13 GB, and then 0.39 to 0.47 GB/s while fully busy.
Overwriting one file of 1 GB 24 times never slowed it. That fits a write-back cache on the virtual machine's host, which two rounds fill.
A quantized round writes 1.5 GB.
