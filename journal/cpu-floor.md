# The floor of the nodes' CPU time

`experiments/node_cpu` has left the tree, and is in commit 230fec8.

node-efficiency.md left the product at about 20 CPU-seconds per GB of deltas at 40 throttled sites, against a roofline of
3.5 s. That roofline counted user-space arithmetic only, so it could not say whether a different data path would reach 6 s.
`experiments/node_cpu/floor` is that data path, with everything else removed.

**On the benchmark's machine it takes 10.5 to 13.9 s/GB when it reacts to every event, and 7.2 to 7.5 s when it runs every 50 ms, so
6 s is beyond that hardware.** On a faster processor it takes 7.3 to 8.1 and 5.4 to 5.9 s, which leaves at most 1 s for HTTP, the
ledger, authentication, repair and metrics, and only with batching.

    experiments/node_cpu/floor/run WORK_DIRECTORY [MOEFED_BINARY]    # 1 minute to build, 4 to run, 1 for the control

## Method

Five node processes have one thread and one epoll loop each, with fixed-size frame headers over TLS 1.3 (AES-128-GCM).

| Step | Work, with the product's codec and sums |
|---|---|
| Chunk | The leader verifies its BLAKE3 hash and sends it to two followers, which verify it too. All three decode, validate and sum it, append it with O_DIRECT, and call `fdatasync` once for each iteration of the loop. The site is acknowledged after two |
| Close | Each replica computes, hashes and syncs the new weights |
| Download | The leader encodes a stripe once against its previous weights, and once alone if a site does not hold those |

- **Load.** One other process plays the 40 sites of `meridale` for three rounds, each with 0.92 GB of synthetic deltas. Its
  links have the rates, packet sizes and upload window of the product's, but no round-trip delay.
- **Verification.** Sites compare every download with weights from the scalar audit sum, and the driver compares every
  replica's hashes. A follower that skipped a chunk, and a leader that changed one weight, each failed the run.
- **CPU time** is the nodes' user and system time, from the thread's CPU clock, which is read at each change of phase. By
  `perf`, the readings take 3% of the totals. Sleeping in a disk write counts as disk, and waking a receiver as TCP.
- **Left out,** because this is a lower bound: the ledger, begin and commit, client certificates, failover, reading the
  disk, releasing old rounds, and any memory limit. Handshakes and version 0 precede the measurement.
- **Not counted,** as in the product's figure: kernel threads, and the receive processing of uploads, which loopback
  charges to the sender.

| Option | Meaning |
|---|---|
| `event`, `5ms`, `20ms`, `50ms` | The loop wakes at every event, or once in that interval |
| `huge` | Transparent huge pages for the heap, which holds the sums and weights. The disk buffer always has them |
| `rustls` | rustls encrypts the records. Otherwise it does only the handshake, and `records.rs` calls AWS-LC with its keys |
| `lowat` | `SO_RCVLOWAT` delays a socket's event until the frame in progress is complete |
| `recycle` | The segment overwrites allocated blocks instead of growing |

## Results

Three runs of the script on four cores of a shared 32-core AMD EPYC virtual machine (AVX-512; ext4 without a journal), whose
other cores and disk were busy. Throttled variants ran two at a time, and the product (151a29d) after them. CPU figures are
seconds per GB. The breakdown is the median. Acknowledgement latency runs from a chunk's last byte.

| Variant | Total, three runs | Arithmetic | TLS | TCP | Disk | Wake-ups | First touch | Ack p50, ms | Ack p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `event` | 7.7, 7.3, 8.1 | 2.31 | 1.02 | 1.59 | 1.78 | 0.45 | 0.44 | 2.6 | 20 to 572 |
| `event,huge` | 8.1, 8.5, 8.3 | 2.30 | 1.04 | 1.63 | 1.82 | 0.46 | 0.79 | 2.4 | 29 to 467 |
| `5ms` | 7.5, 6.8, 8.1 | 2.40 | 1.02 | 1.58 | 1.55 | 0.50 | 0.47 | 10 | 46 to 1,300 |
| `5ms,huge` | 8.3, 6.8, 8.8 | 2.26 | 0.99 | 1.57 | 1.46 | 0.51 | 1.31 | 9 | 47 to 1,214 |
| `20ms` | 6.1, 5.7, 6.5 | 2.24 | 0.93 | 1.41 | 0.86 | 0.20 | 0.42 | 32 | 62 to 896 |
| `20ms,huge` | 6.7, 6.4, 6.6 | 2.21 | 0.90 | 1.55 | 0.87 | 0.20 | 0.93 | 32 | 67 to 832 |
| `50ms` | 5.4, 5.6, 5.9 | 2.20 | 0.86 | 1.25 | 0.53 | 0.10 | 0.46 | 78 | 107 to 142 |
| `50ms,huge` | 5.5, 5.6, 6.2 | 2.12 | 0.84 | 1.19 | 0.51 | 0.10 | 0.81 | 78 | 140 to 191 |
| `50ms,lowat,recycle` | 5.0, 4.9, 5.4 | 2.21 | 0.81 | 1.11 | 0.38 | 0.08 | 0.47 | 79 | 123 to 1,295 |
| `event,rustls` | 8.6, 8.3, 9.4 | 2.44 | 1.83 | 1.57 | 1.96 | 0.46 | 0.44 | 2.8 | 22 to 1,275 |
| `event,unthrottled` | 4.6, 4.2, 4.7 | 2.06 | 0.75 | 1.06 | 0.34 | 0.01 | 0.42 | 123 | 432 to 1,030 |
| `event,huge,unthrottled` | 6.4, 5.0, 6.5 | 1.98 | 1.07 | 1.04 | 0.39 | 0.01 | 1.54 | 122 | 973 to 1,422 |
| Product | 18.8, 20.4, 22.2 | | | | | | | | |
| Product, unthrottled, run separately | 13.0, 11.2, 12.2 | | | | | | | | |

Arithmetic at 50 ms is decoding 0.80, validation and sums 0.55, BLAKE3 0.52, new weights 0.20 and encoding 0.16. A throttled
round took 13.1 to 13.9 s in every variant. The p99 latencies changed between runs far more than between variants, probably
with the other load on the disk, so they do not rank the variants.

The first run of all, alone and earlier, was faster: 6.6 s for `event,huge`, and 3.6 s unthrottled. We expected an idle machine to
be 20% below the table. The otherwise idle 32-core machine of the benchmarks was above it instead, because its decoding, hashing
and encryption take about twice as long. Each variant ran alone there, and the product (0b8f3c9) after them.

| Benchmark machine | Total, three runs | Arithmetic | TLS | TCP | Disk | Wake-ups | First touch |
|---|---|---|---|---|---|---|---|
| `event` | 13.9, 10.8, 10.5 | 4.4 | 1.9 | 1.6 | 2.0 | 0.4 | 0.5 |
| `event,rustls` | 11.9, 11.4, 11.9 | 4.4 | 3.0 | 1.6 | 2.0 | 0.4 | 0.4 |
| `50ms` | 7.5, 7.2, 7.4 | 3.6 | 1.6 | 1.1 | 0.6 | 0.1 | 0.4 |
| `event,unthrottled` | 7.6, 7.8, 6.8 | 3.9 | 1.7 | 1.1 | 0.5 | 0.0 | 0.4 |
| Product | 17.7, 18.5, 18.6 | | | | | | |

Arithmetic, TLS and TCP alone take 6.3 s in the best variant, before any disk access.

## What each change gains

| Change | Gain, s/GB | Evidence and cost |
|---|---|---|
| A 50 ms interval | 1.7 to 2.3 | More than half is disk: a sync costs CPU however little it writes. It adds 76 ms to an acknowledgement, which waits for three loops |
| A 20 ms interval | 1.6 | It adds 30 ms |
| A 5 ms interval | 0.0 to 0.5 | A node receives a chunk only every 5 ms, so few syncs are shared |
| Records without rustls | 0.8 to 1.0 | The TLS phase, with no allocation or copy for each record. The `rustls` variant uses its buffered API and copies the output once more than necessary, so this overstates the gain. `records.rs` has no alerts or key updates |
| `recycle` | 0.5 event-driven, 0.1 at 50 ms | The disk phase of one simultaneous pair each. The sync has no metadata to write |
| `lowat` | 0.3 to 0.4 | Without first touch, in one simultaneous pair each, event-driven (a third fewer polls) and at 20 ms. It is close to the noise |
| `huge` | A loss of 0.0 to 1.7 | Arithmetic gains about 0.1, and first touch is usually two to four times as expensive |

First touch is mostly the sums, up to 1.5 GB, and a long-running node pays it once. Without it the 50 ms variant takes 4.9 to
5.4 s. This machine's balloon driver reports free 2 MB blocks to the host, which would explain why huge pages are slow to
fault in. I did not confirm that.

Wrong guesses:

- I expected wake-ups to dominate, as in the product's profile. Waiting in epoll takes under 0.5 s even at 33,000 polls a GB.
  The largest cost of a low load is one sync for each chunk.
- I expected huge pages to speed up the sums. Their loop already prefetches, and it gains almost nothing.

Not tried: io_uring; kernel TLS, which this machine lacks; and receiving into the disk buffer, which would
save part of the 3% that `perf` shows in `memmove`.
