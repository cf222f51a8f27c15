# The chunk store

## Problem

A node takes up to 250 MB/s of chunks in production, each of which must be fsynced before it counts, and five test
nodes share one disk. When a round closes, the node must fsync its new weights at once, while chunks of the next round
still arrive. Nearly everything is deleted two rounds later.

The disk is the roofline: 1.1 to 1.8 GB/s with direct I/O, but only 650 synchronous writes a second at 256 KiB. A file
per chunk needs two fsyncs per chunk and could not pass about 55 MB/s, so it was not built. Chunks go to append-only
segments with group commit.

All figures below come from a shared virtual machine at a load average of 17 to 48 on 32 cores, with other writers on
the disk. Compare rows, not absolute values.

## Buffered or direct I/O

First a loop of `pwrite` and `fdatasync` on one thread, two runs each. The direct variants include a copy into an
aligned buffer.

| Write size | Mode | GB/s | CPU s/GB |
|---|---|---|---|
| 256 KiB | buffered | 0.39, 0.32 | 1.21, 1.37 |
| 256 KiB | direct | 0.53, 0.39 | 0.63, 0.87 |
| 256 KiB | direct, preallocated | 0.53, 0.59 | 0.67, 0.57 |
| 8 MiB | buffered | 0.21, 0.35 | 4.32, 2.34 |
| 8 MiB | direct | 0.96, 0.86 | 0.30, 0.36 |
| 8 MiB | direct, preallocated | 1.02, 0.86 | 0.31, 0.32 |

Buffered writes get slower as they get larger, which I had not expected. It fits the known cost of touching fresh
memory on this kind of machine: every appended byte needs a new page of the cache. Preallocation gained too little to
pay for reserving whole segments on a nearly full disk.

Then the store itself (`cargo bench -p moefed-store` at commit 36a2ace): 10,000 chunks of 170 KB from 128 concurrent
callers, with 100 weights written one after another meanwhile. Three alternating runs.

| Mode | Writers | GB/s | CPU s/GB | Chunk p50, ms | Weights p50, ms | Weights p99, ms |
|---|---|---|---|---|---|---|
| buffered | 2 | 0.41, 0.54, 0.65 | 2.96, 2.91, 2.27 | 53, 42, 34 | 4.6, 1.4, 1.9 | 19, 9, 9 |
| direct | 1 | 0.41, 0.74, 0.45 | 0.53, 0.50, 0.53 | 53, 30, 48 | 5.0, 2.7, 4.0 | 15, 13, 13 |
| direct | 2 | 0.95, 0.88, 0.79 | 0.50, 0.49, 0.46 | 23, 25, 27 | 6.7, 5.1, 5.7 | 19, 12, 16 |
| direct | 4 | 0.94, 1.07, 0.97 | 0.58, 0.54, 0.45 | 23, 21, 22 | 10.6, 9.1, 12.3 | 24, 35, 34 |

- Direct I/O by itself gives 1.6 times the throughput at under a fifth of the CPU time. With three replicas that is
  about 4 CPU seconds per GB of deltas, most of the whole server's budget.
- A second writer by itself gives 1.6 times, because one batch is copied or flushed while the other is on the disk.
- Four writers gain 14% more and reach the low end of the roofline, but they double the latency of weights, which are on
  the path from close to publication. **Two writers with direct I/O** are the default.
- Weights have their own queue and segments. At saturation one takes 6 ms while a chunk waits 25 ms. Buffered writes
  give weights a lower latency still, but only because they leave the disk half idle.

What direct I/O costs: records are padded to 4 KiB (1.5% of a 170 KB chunk), and a chunk that is read again comes from
the disk. Weights are therefore read through the page cache, and cached downloads are written through it without fsync.
journal/round-speed.md has the later change that makes small commits wait for one another.

## Recovery

- **A header is not proof.** After a power loss a record's header can be on the disk without its payload. Counting it
  would let the node confirm a chunk that it does not have. Recovery therefore hashes every payload of an unsealed
  segment, and then fsyncs it, since a killed process may have written it without syncing.
- **Sealed segments are not read.** A footer lists their records, and is written only after they are durable. A restart
  with 1.75 GB took 130 to 380 ms, which includes scanning the unsealed segments. A damaged footer falls back to the scan.
- **A corrupt header loses one record.** The scan continues at the next block. That search would accept a header that
  a site had placed inside its chunk, so each header holds its offset and the segment's random salt.
- **No block is written twice.** After a failed write the segment is closed, so a torn write never damages a confirmed
  record.

`tests/crashes.rs` runs 2,000 crashes at random steps of puts, compactions and recoveries, half of them with a power loss.

## Space

A segment without live records is deleted, which needs no free space. That includes one that is still open, or an idle
node would keep up to 384 MiB for good. Chunks die by the round, so their segments rarely need more. Weights of rarely
used experts outlive their neighbours, so a segment that is less than a third live is compacted. Stored data therefore
takes at most three times its live size, plus the open segments. The threshold was chosen, not measured.
