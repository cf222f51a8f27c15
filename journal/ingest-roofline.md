# A node's ingest of private chunks

A model wrote this entry, the code and the benchmark. Deltas are synthetic, and every run was verified.

**The targets of 1.0 billion parameters a CPU-second with AVX2 and 1.2 with AVX-512 are missed, and this work did not move the figure measurably.** The hardware allows about 1.3 with AVX2.

## Figures

"Idle" is a 32-core virtual machine of AMD's family 25, with AVX2, whose host was sometimes busy. Its builds alternated three times. The first row is the command of
[noisy-codec.md](noisy-codec.md), with the store on a disk. The others are that of [sync-after-publication.md](sync-after-publication.md), which saturates the node and has the real job's 40 chunks a stripe.

| Billion parameters a CPU-second | 565a8f95 | 349cfd86 | Now |
|---|---|---|---|
| Idle, round 1, a quarter of the bytes in lossless routers | 0.30, 0.27, 0.28 | | 0.65, 0.49, 0.64; on another machine 0.59, 0.57, 0.53 |
| Idle, saturated, round 1 | | 0.69, 0.80, 0.65 | 0.71, 0.65, 0.68 |
| Idle, saturated, round 2 | | 0.76, 0.87, 0.77 | 0.78, 0.87, 0.61 |

The release's figure is calculated from its bytes a CPU-second. The first three figures beside it alternated with it, and are of a development commit with the same data path.
No idle machine with AVX-512 was available. On family 26 at a load of 60 to 90, a chunk of 500,000 parameters took 480 to 680 µs, which is 0.7 to 1.0 billion.

## Where a chunk's time goes

One profile on the idle machine, whose run took 720 µs a chunk under `perf`; the best runs take 550. The machines have no performance counters.

| Part | µs | Floor | Basis of the floor |
|---|---|---|---|
| Decoding twice, and the sum | 197 | 197 | As measured. A quiet core of family 26 takes 110, and 131 with AVX2 |
| AES-GCM and BLAKE3 | 102 | 102 | 1.67 encryptions or decryptions and one hash of 97 KB |
| The kernel: TCP, disk, page faults and wake-ups | 144 | 51 | Calculated from 0.53 s/GB for sockets and direct writes on family 26 |
| Copies and zeroing | 114 | 25 | Estimated: two copies instead of up to seven |
| Allocator | 37 | 0 | |
| tokio, HTTP/2, routing and TLS records | 72 | 0 | |
| Store, shard and the rest | 38 | 0 | |
| Total | 704 | 375 | |

No function outside the arithmetic and `memmove` exceeds 4%. The rest looks like cache misses at the first access to a buffer or an object, and page faults take 4 to 9%.
A chunk passes through rustls' record, h2's frame, the request's body, a batch for each peer, rustls again, the deferred frame and the store's batch.
To reach 1.0, a node must receive into pooled buffers that the sum and the store use in place, and send a batch without joining it. That needs a body of several parts in `Transport`,
and reads below h2 that do not allocate. I did not build it.

## Each change by itself

Idle, round 2, µs a chunk, in one build with switches and with 8 experts. The first four rows also lost the huge pages of the store's buffer, because the switch of the fifth disables all.

| Variant | Three runs | Kept |
|---|---|---|
| Copies above 40 KiB have their own request, as before | 577, 713, 601 | |
| Copies up to 128 KiB share a request; the base of the next rows | 548, 677, 545 | yes |
| A commit of the store at 3 MB instead of 1 MiB | 571, 586, 568 | no |
| A read-ahead of 64 KiB below TLS | 564, 564, 554 | no, for the fourth time |
| Huge pages for the heap | 536, 551, 565 | no; 110 to 140 MB more |
| 349cfd86 | 565, 717, 527 | |

The host was busy during the first rows of the second run. Batching saves requests, but adds two copies, so it gains 5 to 9% here and nothing that the first table resolves.

| Other option | Result | Kept |
|---|---|---|
| Chunks of 2.5 KB: the wait for a submission's release polls, `Hash` compares inline, and a write's result is a `SetOnce`, measured together | 51, 64, 57 µs before; 52, 48, 47 after | yes |
| The planes' decoder prefetches the sums (`experiments/ingest-roofline/prefetch-sums.patch`) | 121 µs with and without | no |
| One load instead of two for a deposit's bits, and one shift for a batch | 110 µs before, 113 after | no |
| Batches of 12 chunks | 113 µs instead of 121, but each deferred chunk costs the close 100 µs | no |
| mimalloc never purges | About 3% in one profile, and 100 MB more | no |
| Deferring a chunk without the copy in `LevelFrame::parse` | Not built. It is 2.5%, mostly page faults, and the chunk would pin its whole request and its upload memory | |

Each ledger entry used to wake every chunk in flight, which is quadratic in the sites. A small chunk still costs about 40 µs beyond its arithmetic, in a task, channels, timers and
tree lookups for each chunk. Replicating, validating and storing a request's chunks as one unit would remove most of those.

Wrong guesses: I expected the copy in `parse` and the 4 KiB reads to matter. And I first read a 10% loss from runs in which the preload of the weights overlapped the upload.

`experiments/ingest-roofline/hide_avx512.c` gave the AVX2 figures of family 26.

## The audit

`AuditSum::add` took 4.4 to 5.9 ms for 500,000 parameters, because the baseline of x86-64 rounds with a library call. The same literal loop, also compiled for SSE4.1, takes 0.7 to 1.3 ms.
Adding 2^52 was as fast, but is the method of the kernels that the audit checks. The whole command was not timed again.
