# Close to publish, CPU and memory of a node

`experiments/node_cpu` has left the tree, and is in commit 230fec8.

This follows round-speed.md, which left three targets missed. "Shared" is 9 to 12 cores of a 32-core AMD EPYC virtual machine
(AVX-512) whose other cores and disk were busy. "Separate" is another 32-core machine (family 25) that ran nothing else,
although its host was sometimes busy. Every run was verified. `experiments/node_cpu/switches.patch`, on commit 2cdc557,
has an environment variable for each option that is named in capitals below.

| Separate, three alternating runs of two rounds | Before (120ccdc) | After (c05488c) |
|---|---|---|
| Close to publish, `deadline-burst`, 100 sites | 0.51 to 1.28 s, median 1.0 | 0.26 to 0.40 s, median 0.36 |
| p99 overhead of a round, the same | 0.89 to 1.96 s | 0.54 to 1.34 s |
| Close to publish, 40 throttled sites | 0.33 to 0.80 s | 0.18 to 0.28 s |
| CPU s/GB, `deadline-burst` | 22.7, 28.3, 28.9 | 21.7, 27.3, 26.8 |
| CPU s/GB, 40 throttled sites | 20.8, 33.4, 30.4 | 25.7, 32.4, 29.5 |

In the last two pairs the virtual cores waited 62 to 333 s for the host, and in the first 1 and 16 s. CPU time followed
the host far more than the commit. **Close to publish is two to three times faster, and CPU is practically unchanged.**

## Close to publish

Timers in the publisher showed that a node had started its last merge after 0.1 s, and then waited 0.2 to 0.3 s for the
disk. So the work was to write fewer bytes before the report, and to write them faster.

| Change, shared | Workload | Before | After |
|---|---|---|---|
| Leading stripes first, and one larger cache, measured together | `deadline-burst`, 100 sites, one run | 0.74, 0.78 s | 0.53, 0.49 s |
| Batches written from huge pages | 40 sites unthrottled, two runs | 0.26 to 0.42 s | 0.17 to 0.20 s |
| All three | 3 nodes with 330 MB of 2 MB stripes each; 4 of 24 sites, with 170 MB each, end 0.7 s late; two runs | 1.38, 1.98 s | 1.03, 1.02 s |

- **Leading stripes first.** A publication needs two replicas of each stripe, but every node reported only when it had
  written all of its own. It now reports the stripes of which it is the first or second replica, and then merges the rest.
  By the timers, the first part took 0.27 to 0.40 s and the rest 0.17 to 0.22 s. With a node down, the rest is needed, and
  nothing is gained. A download that reaches the third replica meanwhile is forwarded.
  My error: the pending weights counted as missing, so every node failed `/readyz` for a moment in each round. No test
  noticed. One does now.
- **Huge pages.** This was an accident: a run with huge pages for the whole heap was slower overall, but closed its second
  round in 0.2 s. Direct I/O passes each physically contiguous range as one segment, and this disk takes 254 in a request.

  | One thread, `pwrite` and `fdatasync`, two runs | GB/s, 512 KiB writes | GB/s, 4 MiB writes | CPU s/GB, 4 MiB |
  |---|---|---|---|
  | 4 KiB pages | 1.08, 1.37 | 1.28, 1.77 | 0.089, 0.072 |
  | Huge pages | 1.51, 1.30 | 2.53, 3.44 | 0.032, 0.031 |
  | Huge pages and `fallocate` | 1.54, 1.11 | 2.70, 3.98 | 0.028, 0.024 |

  So the disk's limit in earlier entries was partly that of the buffer. `fallocate` was left out, as in chunk-store.md.
- **A straggler whose write was in progress** could not be loaded for its subtraction, so its stripe was summed again
  from zero 200 ms later. Fault runs showed it 53 times in 84 rounds. Such chunks now stay reachable in memory. A test
  covers it, and the gain was not timed.

Not built:

- Reporting before the fsync. The simulation checks that every version is on the disks of a majority when it is
  published. Giving that up would make the release of chunks, moves and backups depend on a second durability report.
- Predicting stragglers. On 100 nodes a replica sees about 15 chunks of a 420 s upload, which cannot tell a site that ends
  5 s early from one that ends 5 s late, and a wrong guess costs as much as the subtraction.

## Memory

See node-memory.md.

## CPU

One GB at 40 sites is 4,000 chunks, 16,000 requests, 92,000 context switches, 176,000 socket reads and 3,600 fsyncs.

| Option, 40 throttled sites, CPU s/GB | Separate, three runs | Shared, against a simultaneous control | Kept |
|---|---|---|---|
| Control: the shared cache, 8 workers | 30.2, 23.1, 22.7 | | |
| Always store downloads, as before (`STORE`) | 30.7, 23.2, 22.2 | | no; no difference |
| A read buffer below TLS (`READBUF`) | 30.8, 23.0, 21.8 | | no |
| mimalloc up to 40 KiB (`SMALL`) | 30.6, 22.9, 21.7 | | no |
| Both, with 20 KiB | | -0.5, -0.1, and 15 to 18 MB more | no |
| mimalloc up to 140 KiB | 22.8, 22.1, 22.4 | | no |
| Large allocations rounded to 4 KiB | | 0.0 | no |
| 4 workers (`WORKERS`) | 20.8, 21.7, 21.4 | | no |
| 2 workers | 20.0, 20.8, 20.6 | | no |
| 1 worker | 18.7, 19.2, 19.0 | -4.2 | no |
| 1 worker that sleeps 3 ms before it parks (`COALESCE`) | 17.8, 17.2, 17.5 | -0.3 against 1 worker | no |
| Huge pages for the whole heap (`glibc.malloc.hugetlb=1`) | 21.6, 20.8, 20.5 | +4.2, +1.4, +1.2 | batch buffers only |
| An fsync every 50 ms (shared: 60 ms) or 4 MiB (`COMMIT`, `BATCH`) | 20.5, 21.7, 21.2 | -1.8 | no |
| An fsync every 80 ms, but at once for a submission's first 8 chunks and its last | | -0.4, -0.8, -1.0 | no |
| Fat LTO with one codegen unit | | -1.0, -0.8, -1.0 | no |

The separate machine ran four options at a time, so only differences above about 1 s mean anything. The first four rows
shared a first run that was slow for all of them.

- Fewer workers save CPU by avoiding wake-ups, but they cap a node's TLS throughput. docs/sizing.md needs 3.5 to 8.4 busy
  cores a node.
- A longer commit interval delays the chunks from which a site sizes its window. From 40 ms on, the test of a 300 ms
  link failed its limit. Exempting the first and last chunks passed it, but then gained 3% for 150 lines.
  It is `experiments/node_cpu/deferred-fsync.patch`, on commit c4c0b96.
- Fat LTO gains 4%, and took 13 minutes on three cores where the usual build takes 3 on twelve. Whoever builds once for
  production can set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

| Final profile, shared, rounds 2 and 3 at 40 sites; the run took 26.7 s/GB under `perf` | Share |
|---|---|
| Codec 4.4, AES-GCM 3.3, BLAKE3 2.9, sums 2.7: the roofline's work | 13% |
| Context switches and wake-ups | 19% |
| The rest of the kernel: TCP, copies, disk | 19% |
| HTTP/2, routing and TLS framing | 13% |
| Allocators | 9% |
| The async runtime | 8% |
| Copies and zeroing in user space | 6% |
| Shard, store, Raft, collections and unattributed | 14% |

My wrong guess was that some layer did too much work. No function outside the kernel exceeds 5%, and trivial ones stand
out: mimalloc's free-list pop takes 1 to 2%. That looks like cache and TLB misses, which this machine has no counters to
confirm. A node at 40 sites is idle between packets, and each chunk passes 1 MB of sums, base and deltas through a core's
1 MB cache. Consistent with that, the same commit on the same 12 cores takes **9.3 to 10.8 s/GB when 100 unthrottled sites
saturate them**, against about 20 at 40 throttled sites.

The roofline's work is 3.5 s/GB on this processor, but that ignores the kernel. cpu-floor.md measures the real floor with a
prototype, and node-scheduler.md has what the product then gained.
