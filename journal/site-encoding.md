# Encoding before the upload

`experiments/site-encoding` has left the tree, and is in commit 230fec8.

## Problem

The submission id hashes every encoded chunk, so a site's link is idle until the last chunk is encoded. In the full-size run of
journal/separate-machines.md that took 2.8 to 4.4 s per GB of deltas, and the whole overhead target is 5 s. The aim was 0.5 s
per GB on four cores. A faster first pass was not enough, and the link now carries [early chunks](#early-chunks) meanwhile.

Up to that section, all timings are of `moefed site submit` with 40 experts of 40 MB (synthetic, lossless, base cached), from its start until the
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
| A manifest of the decoded values' hashes | Prototyped later; see below. |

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

## Early chunks

The second full-size run still spent up to 4.1 s in the first pass, because deltas and bases had left the page cache
(separate-machines.md). No first pass can beat the disk, but the link need not wait for it.

Everything below ran on four cores of one shared machine, at a load average of 22 to 83, with three nodes on the same cores and
their data on tmpfs. Sites have 40 synthetic experts of 40 MB. Files were evicted with `posix_fadvise`. "Before" is commit
151a29d. The programs are in `experiments/site-encoding`.

### A faster first pass

Seconds for a prototype of the pass, each change by itself, in three alternating runs. The other users of the disk cause most
of the spread.

| Variant | All cached | Base evicted | Deltas evicted | Both evicted |
|---|---|---|---|---|
| The client's work | 0.34 to 0.39 | 0.97 to 1.80 | 1.00 to 2.34 | 1.45 to 1.59 |
| The base is verified only in the second pass | 0.28 to 0.32 | 0.90 to 1.81 | 0.51 to 0.99 | 1.52 to 1.58 |
| Read buffers are not zeroed | 0.36 to 0.40 | 1.08 to 1.64 | 0.52 to 0.77 | 1.31 to 1.87 |
| 16 threads, for a deeper read queue | 0.41 to 0.46 | 0.91 to 1.10 | 0.78 to 1.03 | 1.28 to 1.74 |
| `POSIX_FADV_WILLNEED` 32 stripes ahead | 0.37 to 0.45 | 0.68 to 0.98 | 0.60 to 0.84 | 1.17 to 1.75 |
| A manifest of the decoded values' hashes | 0.08 to 0.09 | 0.11 to 0.12 | 0.57 to 1.60 | 0.80 to 1.28 |

- **Local changes** gain at most 0.07 s with cached files, and nothing beyond the noise with both evicted. None was adopted.
- **Reading the base ahead while the site waits** would turn the last column into the third, at best halving it. The client
  does not know when training ends, and training can evict the base again. Not built.
- **Decoded hashes** are the fastest pass, and still read 1.6 GB. Each replica would hash the decoded values too: 0.44 to 0.52
  CPU seconds per GB for hashing and decoding, against 0.28 to 0.36, so 0.4 to 0.7 more over three replicas. A site that passes
  trained weights needs the base anyway, to subtract it. The manifest, repair, reservations and the audit would change. Rejected.

### Sending before the id exists

Covering 4 s at 20 Mbps takes only 10 MB, and the manifest's nonce is known from the start. So the site encodes up to 32 MiB of
deltas first, and sends those chunks under the nonce while it encodes the rest.

| Design | Outcome |
|---|---|
| The node holds the request open until the begin | Not built. Without responses the client cannot measure its link, and it would hedge the silent requests. |
| The node keeps the chunk, and the site claims it after the begin | Not built. The claim must reach the same node, which a load balancer prevents. |
| The node answers 202 at once, and stores the chunk by itself when it applies the begin | **Chosen.** The commit already lists the chunks that are not durable, so a lost early chunk needs no new recovery. |

The manifest, the stored data, repair and the audit are unchanged, and a node hashes nothing more. The base is verified before an
early chunk is encoded, as for any other.

The uplink's idle seconds in the first 12 s of `moefed site submit` at 20 Mbps, from the bytes on its sockets. That resolves
about 0.1 s, hence the negative values. Three alternating runs each; the range covers every site.

| Sites on the four cores | Before | After |
|---|---|---|
| One, files cached | 0.54 to 0.75 | 0.03 to 0.04 |
| One, evicted | 1.14 to 1.58 | -0.05 to 0.06 |
| Two, evicted, with one deltas file | 2.62 to 3.35 | -0.02 to 0.03 |
| Four, cached, two of them with their state on tmpfs | 1.49 to 2.85 | -0.03 to 0.13 |

A fourth pair of runs, an hour later, gave 1.37, 7.25, 4.01 and 5.05 s before for the worst site of each row, and at most 0.17 s after.

Whole verified rounds of `moefed simulate`, with two such sites, which is what the disk allowed. Links were 40 and 200 Mbps to
fit the time, with a 30 ms round trip. Deltas and bases were evicted. Each cell is the worse site of three alternating runs.

| Seconds | Sync | Encode | Begin | Upload | Commit | Close to publish | Overhead |
|---|---|---|---|---|---|---|---|
| Before | 0.19, 0.19, 0.18 | 7.01, 6.70, 5.66 | 0.09, 0.08, 0.07 | 0.54, 0.67, 0.51 | 0.04, 0.04, 0.04 | 1.82, 4.14, 1.32 | 9.64, 11.64, 7.75 |
| After | 0.19, 0.19, 0.19 | 0.10, 0.09, 0.10 | 0 | 1.99, 2.37, 1.95 | 0.04, 0.04, 0.05 | 1.91, 1.66, 1.90 | 4.23, 4.36, 4.18 |

The simulator's upload phase now starts with the first chunk, so it includes any idle time after it. The overhead is defined as
before. The simulator still lets its deltas be evicted, which a real site would not.

Encode, begin and upload together fell from 6.2 to 7.6 s to 2.1 to 2.5 s. The first pass was twice as slow as in the table
before it; these sites have a deltas file each. At 40 Mbps the early chunks last 4.3 s, so the link still idled for about 1.5 s.
At 20 Mbps they last 8.7 s. One such run gave 0.10 s of encode and 1.16 s of upload, of which framing is 0.6 s. A build and a
test suite shared its cores, and its publication took 6.2 s.

With the gain of about 4 s, round 1 of the full-size run would be near its 5 s. That is an estimate: **the run on separate
machines was not repeated.**

### What it costs

- **Memory.** A site's peak rose from 57 to 63 MB to 75 to 86 MB. A node holds early chunks within `upload_memory_bytes`, and
  admits them only while half of it is free. The nodes' peak rose by 12 to 33 MB, of 3.56 GB.
- **Node CPU and bytes.** 76 to 96 CPU seconds a round before, and 84 to 103 after: the ranges overlap, and three runs cannot
  resolve less. The sites sent the same 2,098 MB.
- **Chunks leave before the whole input is validated.** Each is finite itself, and a node drops it unless a submission begins.
  Noise still spools first. Submissions of up to 64 MiB take the same path as before.
- **A fast link gains nothing.** Unthrottled, 160 MB took 1.12 to 2.03 s before and 1.16 to 1.33 s after, in five runs each.
- **An older node** answers 404, which ends the early upload. Against real nodes of 151a29d, a submission had one refusal and
  took 8.77 s, against 8.76 s with the old client.
- **A refused early chunk does not shrink the upload window**, because it gets a 409 and not a 429. I left that, by reading the code
  and without a measurement. After the first refusal the site starts no further early chunk, so a smaller window would limit
  nothing, and only the chunks then in flight are sent twice. Carrying the limit into the upload would be wrong: early chunks are
  refused while half of the memory is still free for ordinary ones, which have their own 429.
- **The measured uplink rate** leaves out the early chunks that are in flight at the begin, usually three. That lowers it by
  0.4% at full size and by up to 10% just above 64 MiB, by arithmetic, so a site stops training slightly early.

The independent check kills a submit after it has sent some bytes, and those kills would all have moved into the first pass
without failing any test. They now count from the spool's first byte, and a new kill point covers the early chunks.

### Sync

I could not reproduce round 1's 1.6 to 3.1 s. Six simultaneous first syncs of 1.33 GB at 100 Mbps, on the four cores and one
disk, had 0.19 to 0.22 s of overhead each, of which framing is 0.16 s. So the client was left alone. The cause may be the nodes,
the test network, or sites that write their synthetic deltas while others on the machine still download. None was tested.
