# Client transfers: keeping a site's link busy, and leaving a dead node quickly

`experiments/client-transfers` has left the tree, and is in commit 230fec8.

## The problem

A site pays everything beyond `encoded bytes / link rate` out of its training window. The targets are 0.5 s at p99 with
a 30 ms round trip, and 2.5 s when a node is killed or paused. The links range from 0.5 to hundreds of Mbit/s, with
round trips up to 300 ms, so no constant suits them all: a 1.3 MB chunk takes 21 s on the slowest link, and a paused
node must be left within about one.

The floor is four round trips: the first stripe after the manifest (the manifest itself is the reply to a long poll),
begin, the last chunk's acknowledgement, and commit. That is 0.12 s at 30 ms and 1.2 s at 300 ms.

## Method

`experiments/client-transfers/run.py` runs small workloads through `moefed simulate`: five nodes, 2 to 8 sites, 20/100
Mbit/s, TLS, three replicas, every version verified. `ablation.patch` beside it, applied to commit 55380d0, turns one
mechanism off at a time. Variants alternated, three runs each.

Two things limit these figures. All data was on tmpfs, so fsync cost nothing. The 32-core machine was shared, with a
load average of 100 to 300, which inflates whatever needs a CPU (encoding, publication) far more than what waits for the
link. So the tables compare phases, and give the median submission of each run unless they say otherwise.

With everything on, the quietest run (load 104) had a worst overhead of 0.34 to 0.44 s in its three rounds. Its medians:
sync 0.070 s, encode 0.038, begin 0.043, upload 0.052, commit 0.040, close to publish 0.095. At load 210 to 280 the worst
overhead of a round was 0.62 to 1.01 s, and once 3.5 s.

## Bytes in flight

| Option | Sync overhead, 30 ms | Sync, 300 ms | Upload, 300 ms |
|---|---|---|---|
| Three requests at a time | 0.34, 0.63, 0.37 s | 6.2, 6.4, 6.2 s | 3.9, 4.1, 3.9 s |
| Measured rate x (0.7 s + 2 round trips), at most 32 MiB (chosen) | 0.09, 0.08, 0.08 s | 0.47, 0.57, 0.51 s | 0.33, 0.34, 0.33 s |

The upload then costs one round trip, which is its floor. A larger fixed window was not built: it is what a failure
resends, and on a slow link it delays every acknowledgement. Horizons other than 0.7 s were not compared.

**Pacing.** I expected transfers that start together to end together and leave the link idle for a round trip each
time, so starts are spaced at three times the measured rate. The gain is smaller than I guessed: sync 0.08 to 0.09 s
against 0.12 to 0.13 s without it, and no difference in the upload of 1 MB experts (0.06 s both ways). With 40 MB
experts the upload was 0.08 to 0.09 s against 0.08 to 0.20 s, too noisy to conclude from. It stays for the sync.

**Opening connections early**, during the long poll and during encoding: sync 0.08 to 0.09 s against 0.11 to 0.14 s. At
300 ms the medians do not differ, and the worst sync was 0.96, 0.97 and 1.9 s against 1.25 to 1.30 s, so one run
of the three was worse with it.

## A silent node

A killed node resets its connections. A paused one does not, and its kernel even accepts data, so sent bytes prove
nothing.

| Option | Worst upload overhead | Worst overhead of a round with a paused node |
|---|---|---|
| Hedge after a timeout derived from the measured rate | 4.9, 4.6, 4.4 s | 4.3 to 5.5 s |
| The same, plus probes (chosen) | 1.06, 0.70, 0.90 s | 1.0 to 2.3 s; 0.85 to 1.2 s at load 143 |

Without probes, the chunks for the paused node fill the window, and each waits out its own timeout. A probe sends
`GET /v1/liveness` to the silent node and to a reference node. The node is down if the reference says so, or if it
takes 350 ms plus three times the reference's latency longer. A slow link delays both, so it raises no alarm. Hedging
remains, because behind a load balancer there is only one address to probe. With a killed node the worst overhead of a
round was 0.75 to 1.75 s. Resent chunks raised the upload from 21.1 bits a parameter to 21.4 to 22.1 in these runs.

What went wrong on the way:

- The hedge timeout first used the bytes in flight at that moment. The queue drains while a chunk is still in it, so the
  timeout shrank under the last chunks: 15 s of duplicates at 0.2 Mbit/s in the deterministic simulation. It now uses
  the longest queue that the request has been part of.
- A probe had one reference. On separate machines, with one zone of three silently cut off and a 300 ms round trip, the
  reference was often dead too, and begin took up to 15 s. A probe now asks three more references when the first is
  silent. A deterministic test covers it; the run on separate machines was not repeated for this entry.
- At 0.5 Mbit/s, two runs at load 370 and 560 resent a chunk (23.3 and 24.4 bits a parameter). Four runs at lower load
  did not (21.95, the rest being TLS handshakes). Starved nodes are the likely cause, but I did not confirm it.

## What is kept off the critical path

- Cached stripes are named by their hash and verified on every read, so they need no fsync.
- The spool and the input's id are synced during the upload, and must finish only before the commit.
- The high-water mark is synced during the download. A receipt is synced when its spool is removed.
- The layout and the placement are cached on disk, and a changed placement is fetched in the background.

## Not built

- **Sending chunks while begin is in flight** would save at most one round trip of the four. A chunk that overtakes its
  begin must be resent or buffered by the node, and a refused submission would cost uplink.
- **Sending before encoding ends.** The submission id is the hash of all chunk hashes, so begin waits for the encoder.
  For 40 experts of 40 MB a whole unthrottled `site submit` took 9.9 CPU-seconds, TLS included; encoding uses up to 8
  cores at the default stripe size. journal/site-encoding.md shortens that wait.

## Memory

The limit is 300 MB for 40 experts of 40 MB. These are peak resident sizes of the CLI, unthrottled on 32 cores, which is
the worst case because the window and the number of threads are then largest. Each is one run, except where two are given.

| | First sync | Sync with differences | Submit |
|---|---|---|---|
| 16 stripes in parallel, decoding on every core | 254 MB | 336 MB | 179 MB |
| At most 6 decodes at once | 301 MB | 251 MB | 179 MB |
| Also 8 stripes in parallel (chosen) | 158, 184 MB | 244 MB | 119 MB |

The live buffers are far smaller than these figures. My guess is that each thread's allocator arena keeps what it has
freed. The smaller bounds did not slow a sync (4.0 to 5.2 s, against 4.5 to 6.4 s one row up). A submit took 11.0 s
against 10.1 s, under a changing load.

## bf16 downloads

They take less than half the bytes, and are off by default. The site then lacks the exact base, so its upload cannot use
the base-aware coding (journal/codec.md has the difference), and it trains from rounded weights. Turn them on where the
site trains in bf16 and its downlink is the slower direction.
