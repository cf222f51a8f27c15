# Round speed on one machine

docs/performance.md has the final figures. Unless a table says otherwise, these are from idle 32-core AMD EPYC virtual
machines, five nodes, one run each. Identical runs differ by 1 to 3 CPU-seconds per GB, so smaller steps prove nothing.

## The problem

The first measurement contradicted the guess that latency would be the work. `baseline` was already at 13.3 s against a
link floor of 12.4 s. But it took 33 CPU-seconds per GB against a target of 6.6, and up to 1.6 GB a node. In the profile,
the codec, sums, hashes and AES were a tenth to a third of the samples. Page faults and wake-ups were the largest entries.

## CPU, one change at a time

One build had a switch for each change. Each row includes the kept rows above it. Figures are CPU s/GB, then peak RSS in MB.

| Change | 40 sites, throttled | 100 sites, unthrottled | Kept |
|---|---|---|---|
| None | 33.4, 784 | 25.3, 1,589 | |
| jemalloc | 34.7, 807 | 22.7, 1,573 | no |
| mimalloc | 29.4, 893 | 20.8, 1,902 | for small objects only |
| Hash and decode stripes up to 512 KiB on the async worker | 30.0, 838 | 16.7, 1,585 | yes |
| 4 async workers instead of 32 | 30.4, 856 | 15.1, 1,381 | 8, to leave room for TLS at full size |
| At most one chunk fsync per 10 ms, unless 1 MiB is queued | 26.0, 915 | 15.5, 1,401 | yes, at 20 ms |
| Evict replaced bases first; skip scans of complete versions | 26.3, 908 | 14.6, 1,407 | yes, though within the noise |
| Do not store encoded downloads (with jemalloc, under perf) | 27.1, 753 | 16.8, 1,211 | no gain |
| Second build, together: 8 workers, 20 ms, inline merges, send windows of 12 MiB instead of 48 | 20.7, 863 | 15.6 to 19.2, 1,536 to 1,658 | yes |

The second build also waits 250 ms for a third replica before leaving it to repair, and counts that copy against the
upload budget. Its parts were not measured separately. Close to publish fell from 0.45 s to 0.23 s at 40 sites.

A single async worker gave 23.3 s/GB against 26.7 on a loaded machine, so cross-thread wake-ups are not the whole
remainder. Stripes of 2 MB gave 21.3 s/GB, so neither is the cost per request: copies and page faults replace it.

## Memory: the wrong guess

I took the 1.5 GB for queues and shrank the send windows, which changed nothing. A counting allocator then showed only
0.7 to 0.77 GB live: sums 300 MB, cached weights 203, chunks in flight 105 to 175. The rest was per-thread heaps, each at its own peak.

| Allocator, 100 sites unthrottled | Loaded machine: CPU, RSS | Idle machine: CPU, RSS |
|---|---|---|
| mimalloc | 15.9 to 16.0, 1,435 to 1,582 | 15.6 to 19.2, 1,536 to 1,658 |
| mimalloc, purge delay 100 ms | | 17.0, 1,457 |
| mimalloc without huge pages | | 18.7, 1,184 |
| glibc, two arenas, no trimming | 17.0, 864 | |
| glibc, one arena, no trimming | 15.6, 800 | 24.7, 917 |
| mimalloc up to 8 KiB, one glibc arena above | 14.7, 883 | |
| The same without huge pages (**chosen**) | 15.1, 813 | 20.1 to 20.4, 929 to 948 |

One arena looked free on the loaded machine, where few threads ran at once, and I landed it ("Replace mimalloc with one
glibc heap"). With 32 real cores it cost a third more CPU, presumably on its lock. The split recovers about half of that. It
is a trade: plain mimalloc uses less CPU and 0.6 GB more memory. The CPU target is out of reach either way, and the split
meets the memory target at normal load. The weights cache went from 192 to 160 MiB at the same time. With one arena, 1,500
rounds of a 2 MB model levelled off at 300 to 316 MB, where `baseline` had 518 MB at round 400.

## Overhead

The second build gave a p99 of 0.60 and 0.58 s on `meridale`, 0.77 s on `deadline-burst`, and 0.76 to 1.64 s with leader faults.
The final build, on another machine, gave 2.3 s and 4.8 s, with 81% on time in the burst. I have no phase breakdown of
those runs; the disk's slow periods would fit. I repeated them on a third machine to get one, and both pairs are reported:
0.91 s and 1.05 s, all on time. Every phase matched the second build's except **close to publish, which rose from
0.27-0.40 s to 0.44-0.72 s**. That is probably the price of the memory changes: with a 160 MiB cache some bases are read
from disk at the close, and new weights come from one locked heap. Neither was isolated. node-efficiency.md continues from here.

## Not done

- A smaller `upload_memory_bytes` would meet the memory target under overload. But 400 sites, each with one 1.4 MB chunk
  on a slow link, already hold 112 MB on each of five nodes.
- A received byte is copied about five times between the socket and the disk. Removing those copies needs rustls's
  unbuffered interface and a replication protocol without HTTP/2. The gain is at most 2.6 of 21 s/GB, plus some of the 6.1 s of request handling.
- A site did not yet shrink its window when a node refused a chunk; node-memory.md adds that.

## 2027-01-06: three alternating runs at d61c6ab

One idle 32-core AMD EPYC virtual machine (family 25, model 1, no AVX-512, 125 GB, ext4, Linux 6.18) on a shared host. Flower's
two scenarios and moefed's five alternated three times, and the single runs followed. No run failed, and none was discarded.
The virtual cores together waited 3 to 29 s for the host in each group of 160 to 330 s, which is under 0.4% of their time.

| Seconds in each round | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 40 throttled sites, Flower | 44.46, 35.69, 26.01 | 29.35, 26.24, 25.35 | 28.51, 25.73, 25.65 |
| The same, moefed | 13.43, 12.86, 12.84 | 13.46, 12.88, 12.89 | 13.46, 12.90, 12.88 |
| The same, bf16 | 8.53, 7.80, 7.81 | 8.52, 7.84, 7.80 | 8.55, 7.82, 7.81 |
| The same, `baseline` | 13.82, 13.29, 13.26 | | |
| 100 unthrottled sites, Flower | 56.66, 39.93, 23.06 | 26.95, 21.44, 23.47 | 26.48, 22.06, 21.75 |
| The same, moefed | 3.63, 3.44, 11.72 | 3.52, 3.43, 11.39 | 3.70, 3.52, 11.52 |
| 100 throttled sites, Flower | 45.27, 42.21, 42.73 | | |
| The same, moefed | 13.85, 13.27, 13.32 | | |
| The same, bf16 | 8.86, 8.17, 8.22 | | |
| p99 overhead, `meridale` | 0.51, 0.55, 0.50 | 0.50, 0.46, 0.49 | 0.60, 0.51, 0.54 |
| p99 overhead, `deadline-burst` | 0.62, 0.60, 0.60 | 0.64, 0.58, 0.59 | 0.62, 1.54, **3.01** (98.2% on time) |
| The same, `baseline` | 1.08, 1.25, 1.28 | | |
| p99 overhead, `failover` | 0.97, 2.20, **5.20**, 1.86, 1.12 (80% on time) | | |

Flower's first runs were the first on a fresh machine, and took 19 to 22 CPU s/GB against 12 later. Memory that the host had
not yet backed would fit. They are in the medians; without them, the speedup at 40 sites is 2.02x instead of 2.04x.
In the previous single `failover` run, on an earlier commit and another machine, the paused shard leader took 1.55 s.

To test the disk as the cause of the two outliers, I ran `failover` three more times on a fresh machine, with the same commit,
and sampled `/sys/block/vda/stat` every second. All runs were verified and 100% on time, and the cores waited 5 to 21 s for the host.

| p99 overhead, s | No fault | Kill shard leader | Pause shard leader | Kill ledger leader | Pause ledger leader |
|---|---|---|---|---|---|
| Run 1 | 0.68 | 1.04 | 1.46 | 2.22 | 1.06 |
| Run 2 | 0.63 | 1.12 | 1.05 | 2.28 | 1.17 |
| Run 3 | 0.58 | 1.04 | 1.23 | 1.55 | 1.29 |

Each run wrote 30 GB. Every burst peaked at 0.75 to 0.79 GB/s, with a mean write latency of 0.2 to 0.5 ms, so this disk never
slowed, and no outlier occurred. That peak exceeds the 0.5 GB/s of a slow period, which is consistent with the hypothesis but
does not prove it. These runs were made because of a bad result, so they are not in results.jsonl and do not change the table.

A positive control followed, on the final code (0857c86) and an otherwise idle machine: `deadline-burst` with the writes of the
whole run limited to 500 MB/s by a cgroup. p99 overhead was 4.8 s with 15% on time (120ccdc: 6.8 s), from uploads 1.8 s late and a
publication of 1.6 to 1.8 s. So a slow period of the disk is enough to cause outliers of that size, and routing around slow
nodes does not make a uniformly slow disk worse. Without the limit, three runs gave 0.69, 0.68 and 0.76 s, all on time; `failover`
gave 0.68, 1.28, 1.52, 0.85 and 1.30 s; and rounds at 40 sites took 13.47, 12.91 and 12.90 s, at 27.7 CPU s/GB.

Node load was 1.01 to 1.17 in those bursts. A node counts its chunks in a repair pass every 250 ms, and a burst commits
everything in the last 2 s, so a stale count is the likely cause. I did not confirm it.

## The final runs

**The outliers returned, and this time the disk was measured during one.** On e7efc0f, one of three `deadline-burst` runs had a p99 overhead of 4.0 s,
and two of three `failover` runs had rounds of 3.0 to 6.3 s. I suspected the resident limit, whose `malloc_trim` locks the heap. So `failover` ran three
more times on a fresh machine, cut to four rounds, under `experiments/slow-nodes/disk_rate.py`:

| Round's p99 overhead, and the disk's rate while busy | No fault | Shard leader killed | Shard leader paused | Ledger leader killed |
|---|---|---|---|---|
| Run 1 | 0.74 s, 1,420 MB/s | 2.37 s, 1,579 | **4.03 s, 463** | **4.36 s, 601** |
| Run 2 | 0.69 s, 1,532 | 1.22 s, 1,333 | 1.18 s, 1,182 | 0.68 s, 1,363 |
| Run 3 | 0.71 s, 1,459 | 1.23 s, 1,462 | 1.56 s, 1,138 | 0.84 s, 1,268 |

**The roofline.** A round writes 5.7 to 6.5 GB in about 8 s. At 463 MB/s that takes 12.5 s, and no site may be acknowledged before two copies are
durable. All five nodes share that disk, so there is no faster replica to use. Deferring the third copy would lower the peak by a third, but would leave
acknowledged data on two nodes during the busiest part of a round; I did not build it. The disk does not explain the 2.37 s of run 1.

**The resident limit shows no cost in overhead.** On a host with 30 to 60% of steal time, f49f37e and e7efc0f ran at
the same time on 16 cores each, with data on tmpfs. A run made 82 calls of `malloc_trim` on five nodes, with a median of 46 ms and a maximum of 0.5 s.

| p99 overhead by round, s | f49f37e | e7efc0f |
|---|---|---|
| `deadline-burst`, each node's writes limited to 110 MB/s | 11.8, 14.5, 23.4 | 12.3, 14.3, 23.0 |
| `failover` | 11.6, 11.9, 14.4, 7.1, 3.7 | 10.4, 5.8, 22.4, 20.6, 13.4 |
| `failover`, with the cores exchanged | 5.2, 8.1, 6.9, 4.3, 8.4 | 5.4, 10.2, 8.1, 4.2, 7.7 |

Those runs were too noisy to show a small cost. So the two builds ran `failover` five times each on a quieter machine (EPYC family 26), in the order
old, new, new, old and so on. Steal time was under 2% of all cores in seven runs, and 4 to 8% in the last three, of which two were the old build's.
The disk wrote 610 to 1,220 MB/s, and every submission was on time.

| p99 overhead in s, median and range | f49f37e | e7efc0f |
|---|---|---|
| No fault | 1.22 (0.79 to 2.12) | 0.92 (0.86 to 1.82) |
| Shard leader killed | 1.38 (0.85 to 2.14) | 1.17 (0.92 to 2.59) |
| Shard leader paused | 1.44 (1.23 to 2.14) | 1.57 (1.33 to 1.76) |
| Ledger leader killed | 1.79 (1.55 to 2.65) | 1.57 (1.05 to 1.90) |
| Ledger leader paused | 1.40 (1.23 to 1.43) | 1.35 (1.28 to 1.47) |

The builds differ by less than their runs do. Each exceeded 2.5 s in one of 20 faults, with the disk at about 900 MB/s, and 1 s in two or three of the five rounds
without a fault. So a slow disk explains the large outliers, but not every miss. In the first three pairs the new build took 5 to 10% more CPU: 19.7 to 20.7 s/GB
against 17.9 to 19.2. I did not isolate the change that costs it.

With 16 experts of 40 MB and eight unthrottled sites, in three alternating runs, the builds do not differ either. The old one took 445 to 450 MB beyond
its sums and 4.2 to 5.2 s a round, and the new one 444 to 452 MB and 4.2 to 4.8 s.

**The whole comparison on the contended host** (EPYC family 26) was meant to replace the documented table. Its first pass alternated e7efc0f with Flower:

| Median round, s | moefed | bf16 | Flower |
|---|---|---|---|
| 40 sites | 12.9 | 7.9 | 26.3 |
| 100 sites | 13.4 | 8.2 | 44.7 |
| 100 sites, unthrottled | 3.4 | | 45.4 |

Then the runs degraded. The p99 overhead was 7.6 s for `meridale`, 3.0 s for `deadline-burst`, and 8.7 s in the round of `failover` that has no fault;
its faults cost 1.3 to 1.9 s. 400 sites took 87 and 48 s a round and 462 MB, and `hot-experts` had a load ratio of 1.000. The `baseline` tag took 1.7 times its
usual CPU at 40 sites, and FLARE did not finish its unthrottled run in 20 minutes. The second pass began with first rounds of 25 and 36 s at 40 sites, at
over 30% of steal time, and I stopped it. Steal time was not recorded during the first pass. None of these runs is in `results.jsonl`.
