# Encoding before the upload

## Problem

The submission id hashes every encoded chunk, so a site's link is idle until the last chunk is encoded. In the full-size run of
journal/separate-machines.md that took 2.8 to 4.4 s per GB of deltas, and the whole overhead target is 5 s. The aim was 0.5 s
per GB on four cores.

All timings are of `moefed site submit` with 40 experts of 40 MB (synthetic, lossless, base cached), from its start until the
id is known, on four cores of a shared 32-core AMD EPYC virtual machine with ext4, at a load average of 14 to 27. Variants ran
alternately.

## Where the time went

A profile with the files in the page cache: 19% in finding the largest delta, 17% in BLAKE3, 16% in the codec, 8% in reading
and 7% in zeroing buffers. Writing the spool was about 5%.

That profile hides the real cost. This kind of virtual machine returns free pages to its host, and touches them again at 0.24
to 0.47 GB/s. To reproduce the slow run, another process allocated memory until its own rate fell that low, and held it.

Writing the 1.06 GB of one spool, two runs each, into pages that were already backed:

| Method | Seconds | CPU seconds |
|---|---|---|
| Buffered, four threads, one file (the old code) | 0.46, 0.54 | 1.66, 1.58 |
| Buffered, four threads, four files | 0.10, 0.09 | 0.38, 0.36 |
| Direct, one thread | 0.59, 1.17 | 0.11, 0.15 |
| Direct, four threads, one or four files, preallocated or not | 0.74 to 1.17 | 0.11 to 0.36 |

The writers of one file take turns on its inode lock, and spin while they wait. So slow page faults are not even parallel.

## Options

| Option | Outcome |
|---|---|
| Direct I/O for the spool | Not built. The write alone takes 0.37 to 0.73 s per GB of deltas here, and several seconds on a hard disk. |
| Several spool files | Not built. It changes the format, and divides the cost of fresh pages by at most the core count. |
| A first pass that only encodes and hashes, and a second that fills the spool during the upload | **Chosen** above 64 MiB of deltas. It needs neither the disk nor new memory before begin. |
| A manifest of the decoded values' hashes | Not built. It would leave one read and one hash, perhaps 0.15 s for 1.6 GB, and need no base before begin. That is 0.5 s more, for a change to the protocol, repair, disk reservation and the audit. |

## What each change gained

Seconds until the id is known, and the CPU seconds until then. Each row includes those above it.

| Change | Backed pages, 4 runs | CPU | Fresh pages, 1 run | CPU |
|---|---|---|---|---|
| Before | 1.16 to 1.34 | 4.0 to 4.1 | 4.55 | 11.3 |
| A vectorized search for the largest delta, a mutex around the write, two queued stripes a core | 0.77 to 0.90 | 2.5 to 2.9 | 3.31 | 5.5 |
| The spool is filled in a second pass | 0.68 to 0.70 | 2.3 to 2.4 | 0.73 | 2.4 |

The result is 0.43 to 0.46 s per GB in either condition. Two further attempts at the last condition found 16 GB of backed pages,
and gave the first condition's figures. The search fell from 19% of the profile to 1%. The deeper queue by itself gave 0.69 s
against 0.73 s. The mutex was not measured by itself. With deltas and base evicted from the page cache, reading 3.2 GB is the
limit: 2.6 to 3.3 s before, and 1.7 to 2.2 s now, in three runs each.

What remains is 1.45 CPU seconds per GB. The largest parts are BLAKE3 (deltas, base and chunk), the codec, the copies from the
page cache, and zeroing the buffers. Reusing buffers could save part of the last, which is 12%; it was not built.

## What it costs

- **CPU.** The second pass takes 2.5 CPU seconds for 1.6 GB. A whole unthrottled submission to local nodes took 8.1 to 10.5
  CPU seconds, against 5.3 to 5.8 in a single pass and 6.7 to 7.8 before. Its wall time did not differ beyond the noise: 2.9 to
  5.2 s, 3.0 to 4.1 s and 2.7 to 3.2 s, at a load average of 25 to 60. Small submissions keep the single pass.
- **A later start of crash recovery.** The spool is complete 1.5 s after the start (2.9 s with fresh pages), where a single pass takes
  0.8 s (3.3 s). A crash before then needs the deltas again, as it always did. The id is recorded before begin, so the same
  deltas continue the same submission and skip the chunks that have arrived.
- **The passes can disagree**, if the deltas change or the cached base is lost between them. The second pass checks each chunk
  against the manifest. On a mismatch the input is prepared again in a single pass. Nothing has been committed by then.

Two callers keep the single pass at any size. Noise that was partly uploaded and not spooled would have to be drawn again, so
Python's `Privacy` spools first. A simulated site with a scripted crash does too, because it restarts without its deltas.

The upload order was random, and is now that of the chunks' hashes. That is as random, and the second pass can follow it.

## Beside the encoder

- **The simulator** read its deltas under one lock, and released their file inside the timed span. It now reads by offset, and
  releases them on another thread. Neither was measured by itself.
- **Framing.** An HTTP/2 frame of 65,536 bytes and its 9-byte header took five TLS records, the last nearly empty: 0.182% of an
  upload. Frames of 65,527 bytes take four: 0.148%, confirmed by the sizes of the socket writes. That is 0.14 s of a 420 s upload.
  I expected it to explain the 0.3% of the full-size run, and it does not. One site at 20 Mbps sent 0.24 to 0.25% more than its
  chunks, with or without the change, within the variation. The rest is small requests, probably liveness probes: a 1.4 MB chunk
  is in flight for longer than the probe delay.
- **Sync.** One site that downloads 160 MB at 100 Mbps has 0.08 to 0.15 s of sync overhead, so the tail of a download has little
  to gain. The last close of the previous round's spool, which frees a gigabyte, ran on the thread that drives the transfers. It
  now runs on the blocking pool. Its gain was not measured.
