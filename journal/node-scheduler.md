# One thread until it is overloaded

`experiments/node_cpu` has left the tree, and is in commit 230fec8.

## Problem

Nodes took about 22 CPU-seconds per GB of deltas at 40 throttled sites, against a target of 6. A single async worker had saved
4 s (node-efficiency.md), but it caps a node's TLS throughput. Two designs were untried: single-threaded runtimes, and
replication without HTTP/2.

`experiments/node_cpu/data-path.patch`, on commit 0116dfe, has an environment variable for each option that is named in capitals.
The tables are from an otherwise idle 32-core machine on a shared host. Throttled variants ran two at a time on 16 cores each, for
two rounds, and the whole series ran three times. Every run was verified.

## Threads

| 40 throttled sites, on commit a234d30 | CPU s/GB | p99 overhead, s | Second round, s |
|---|---|---|---|
| A pool of 8 workers, as before (`OLD`) | 32.4, 24.7, 24.5 | 1.03, 0.65, 0.66 | 13.34, 13.26, 13.19 |
| One thread, and the pool during an overload | 21.3, 20.9, 21.2 | 0.64, 0.57, 0.72 | 13.15, 13.12, 13.19 |
| That, waking at most every 5 ms (`WAKE`) | 18.7, 18.3, 18.3 | 0.72, 0.66, 0.82 | 13.24, 13.20, 13.44 |
| That, never using the pool (`BUSY`) | 19.1, 18.1, 17.5 | 0.84, 0.76, 0.81 | 13.42, 13.30, 13.26 |
| Waking at most every 15 ms, with the pool after 60 ms | 16.6, 17.5, 16.7 | 0.91, 0.97, 1.01 | 13.43, 13.48, 13.59 |

| 100 unthrottled sites, on 32 cores | CPU s/GB | Rounds, s |
|---|---|---|
| The pool | 18.0, 19.3, 17.6 | 3.6 to 4.7 |
| One thread, and the pool during an overload | 19.3, 18.5, 17.6 | 3.6 to 4.4 |
| That, waking at most every 3 ms during an overload too (`OWAKE`) | 18.2, 17.6, 16.4 | 3.7 to 4.5 |
| One thread only | 11.8, 13.1, 11.2 | 5.5 to 6.9 |

So one thread is a third cheaper than the pool even when it is saturated, and a node needs the pool only for its speed. The
scheduler moves every task to the pool for 200 ms when the main thread has worked for 25 ms without a pause. With 60 and 100 ms
instead, CPU and overhead were the same within the noise.

## The other options, each by itself

| 40 throttled sites, on commit 0116dfe | CPU s/GB | p99 overhead, s | Kept |
|---|---|---|---|
| The pool | 29.0, 23.3, 21.4 | 0.80, 0.52, 0.49 | |
| One thread and the pool, beside it; the base of the next rows | 25.8, 19.8, 18.2 | 0.87, 0.55, 0.56 | **yes** |
| mimalloc up to 20 KiB, and size classes above (`ALLOC`) | 18.4, 20.3, 17.8 | 0.62, 0.72, 0.56 | no; 15 MB more |
| Plain frames instead of HTTP/2 between nodes (`FRAMES`) | 17.1, 18.6, 16.6 | 0.64, 0.72, 0.50 | no |
| Connections that carry chunks are read every 25 ms (`TICK`) | 16.8, 19.4, 17.1 | 0.60, 0.62, 0.62 | no |
| Two stripes an expert instead of four (`STRIPES`) | 16.3, 18.7, 16.7 | 0.52, 0.57, 0.56 | no |
| Waking at most every 2 ms | 16.4, 19.4, 16.4 | 0.63, 0.58, 0.52 | **yes** |
| `ALLOC`, `FRAMES`, `TICK` and 2 ms together | 15.0, 18.0, 15.1 | 0.62, 0.71, 0.56 | |

The host was busy during the first pair of run 1 and most of run 2, so only simultaneous rows compare exactly: the first two, and
each later pair. One thread gains 3.2 to 3.5 s there. Run 3 puts 2 ms at about 1.8 s. On `deadline-burst` with 100 sites, one thread
without the 2 ms took 15.6 to 16.3 s/GB against 19.4 to 20.1, at a p99 of 0.62 to 0.65 s against 0.59 to 0.64.

- **Plain frames** gain 1.2 to 1.7 s against `ALLOC`, or 8%. That is a protocol of our own, with its own pings, cancellation
  and limits, for no change in overhead.
- **Two stripes** give each hot expert only six replicas, which cannot load 12 nodes evenly. Experts above 6 MB have four or more
  stripes in any case.
- **`TICK`** limits a connection to one socket buffer an interval unless the node is overloaded, which only separate machines
  could show to be harmless.
- A 128 KiB read buffer shared by the sockets of a thread (`READBUF`) lost 0.0 to 0.6 s in three simultaneous pairs.
- Huge pages for the program's text (`HUGETEXT`) and for mimalloc gained 0.3 to 0.8 s in one pair each on a loaded machine, which is
  noise, and took 55 to 85 MB.

Wrong guess: I expected cold caches after a sleep to be most of the gap, so that long intervals would close it. A saturated single
thread, which never sleeps, still takes 11 to 13 s/GB, where the prototype takes 4.2 to 4.7.

## What remains

| s/GB at 40 throttled sites, on a loaded machine | Product: one thread, 5 ms, under `perf` | Prototype: 5 ms |
|---|---|---|
| Codec, BLAKE3 and sums | 2.8 | 2.4 |
| TLS | 1.4 | 1.0 |
| TCP | 2.3 | 1.6 |
| Disk, with the copy into a batch | 1.5 | 1.6 |
| Wake-ups and page faults | 1.0 | 1.0 |
| HTTP/2, header compression and routing | 2.9 | |
| The async runtime and allocators | 3.0 | |
| Shard, API, ledger, scrubbing and unattributed | 2.1 | |

The product pays 9 s for the work that the prototype also does, and 8 s for what it leaves out. On the benchmark's machine, the product takes
17.7 to 18.6 s, and the prototype 11.4 to 11.9 s with the same TLS library. **The target of 6 s is below the prototype's best variant
there**, which takes 7.2 to 7.5 s and adds 76 ms to each acknowledgement (cpu-floor.md).

The product is therefore at 1.6 times its floor. Sites must speak HTTP to pass their proxies, so half of the requests would keep that
cost in any design, and all the rejected options together gain 1.3 s. Overhead is the figure that a hospital pays, and a node at this
load uses a quarter of one core. So I stopped where further savings cost latency or a protocol of our own.
