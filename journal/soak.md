# Soak: 300 rounds under random faults

The question was whether any promise breaks over many faults, and whether memory, disk and the ledger's log level off.
All runs had 5 nodes and 12 sites with 16 experts of 128 KiB, on a 32-core machine that was shared and at load 60 to
300. Each ran once, with seed 1, and none had a violation. Figures are the largest node's maximum over each interval, in
MB. Except for `baseline`, release builds were without link-time optimization.

    moefed simulate --workload random-faults --sites 12 --experts 16 --expert-bytes 131072 --rounds 300 --round-duration 1.5s

A restart resets a node's memory and a wipe its disk, so that run would hide a leak. The control has no faults, and runs
on tmpfs:

    moefed simulate --workload meridale --sites 12 --experts 16 --expert-bytes 131072 --rounds 400 --round-duration 1m \
        --no-training --close-early --unthrottled

## The problem: 518 MB for a model of 2 MB, and rising

The control's resident memory, after each change:

| Rounds | 1-50 | 101-150 | 201-250 | 301-350 | 351-400 |
|---|---|---|---|---|---|
| `baseline`: glibc's defaults | 180 | 366 | 456 | 501 | 518 |
| mimalloc (with a counter of live bytes compiled in) | 301 | 580 | 655 | 676 | 686 |
| mimalloc, and released versions leave the caches | 224 | 247 | 275 | 311 | 316 |
| The same with one glibc heap (one node under heaptrack) | 81 | 82 | 83 | 85 | 85 |

There were two causes and no leak.

1. **The weights and download caches kept released versions** until their limits, 256 MiB together. They now use the
   store's keys, and the pass that deletes released blobs evicts by the same predicate. That alone saved 370 MB.
2. **Per-thread heaps retain memory.** With the caches fixed, mimalloc still grew by 0.27 MB a round. One shared heap,
   which round-speed.md introduces for its peak memory, saved another 230 MB and removed that slope.

That slope looked like a leak, and the suspect was a Raft entry that pins a network buffer. heaptrack disproved it. Of
all that a node allocated over more than 300 rounds, 15.7 MB was live at the end: 7.0 MB of reused write buffers, 5.1 MB
of cached weights, and no other call site above 0.6 MB. What does grow with the rounds is the archive's index, by about
0.5 KB a round.

## With faults

Both runs had 130 node faults (41 kills, 27 pauses, 24 rollbacks, 22 isolations, 16 wipes; 8 hit all nodes) and over 90
site crashes, with the nodes on disk. All 300 versions equal their recomputation. "Split" is mimalloc for objects of up
to 8 KiB and one glibc heap for the rest.

| Rounds | 1-50 | 51-100 | 101-150 | 151-200 | 201-250 | 251-300 |
|---|---|---|---|---|---|---|
| Resident memory, split | 75 | 79 | 83 | 79 | 86 | 80 |
| Resident memory, one glibc heap | 61 | 61 | 63 | 63 | 65 | 64 |
| Data directory, split | 115 | 124 | 147 | 120 | 138 | 157 |
| Data directory, one glibc heap | 115 | 149 | 151 | 125 | 135 | 125 |
| Raft log, split | 1.2 | 2.5 | 3.7 | 5.0 | 5.9 | 5.5 |

The split run took 512 s: of 3,600 submissions, 2,651 were accepted, 752 deferred and 197 refused, and the longest round
took 7.4 s. The other took 575 s, with 1,842, 1,365 and 393, while a build and three other runs shared its cores. Before
the fixes, a development build had no violation either, and took 142 to 220 MB.

## Without faults, 1,600 rounds

| Rounds up to | 200 | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,600 |
|---|---|---|---|---|---|---|---|---|
| Resident memory, one glibc heap | 68 | 70 | 76 | 82 | 82 | 82 | 82 | 82 |
| Resident memory, split | 87 | 90 | 93 | 104 | 110 | 126 | 128 | 129 |
| Data directory, one glibc heap | 176 | 182 | 206 | 208 | 162 | 181 | 199 | 229 |
| Data directory, split | 210 | 185 | 196 | 261 | 279 | 298 | 252 | 267 |
| Raft log, split | 5.0 | 5.9 | 5.9 | 6.6 | 5.9 | 6.9 | 6.9 | 6.6 |

The split heap, which is the product's, had not clearly stopped rising, so it ran again for twice as long:

| Rounds up to | 400 | 800 | 1,200 | 1,600 | 2,000 | 2,400 | 2,800 | 3,200 |
|---|---|---|---|---|---|---|---|---|
| Resident memory | 109 | 111 | 111 | 117 | 119 | 120 | 127 | 129 |
| Data directory | 256 | 256 | 265 | 272 | 279 | 276 | 293 | 292 |
| Raft log | 6.0 | 6.4 | 6.1 | 7.0 | 6.5 | 7.1 | 7.4 | 7.2 |

## Conclusions

- Memory is level in the soak. Without restarts it ended at 129 MB after both 1,600 and 3,200 rounds, but it is not
  perfectly flat: the longer run rose in steps, by 7 KB a round on average, against 350 KB on `baseline`. The heap keeps
  its high-water mark, which fits the steps; the heap profile was of the single glibc heap and does not prove it.
- Disk levels off, except for the archive of receipts and round records, which is permanent by design. It reached 38 MB
  in 3,200 rounds, which is the whole rise of that run.
- The Raft log is a sawtooth, because it is deleted in 4 MiB segments. Its figure includes the snapshot, which holds the
  archive's index.

## With stock tokio and mimalloc

The two commands above, for 300 rounds each, on tmpfs, once each. All 300 versions equal their recomputation in every run. The
run with faults used a release build that batches chunks, and the others an earlier development build.

| Largest node's resident MB in rounds | 1-50 | 51-100 | 101-150 | 151-200 | 201-250 | 251-300 |
|---|---|---|---|---|---|---|
| Random faults | 111 | 115 | 126 | 132 | 141 | 126 |
| No faults | 108 | 126 | 136 | 144 | 160 | 168 |
| No faults, `MIMALLOC_PURGE_DELAY=0` | 98 | 106 | 116 | 121 | 128 | 132 |

Memory is not flat. Returning free pages at once nearly halves the slope but does not remove it, and its cost in time was not
measured. One glibc heap was flat before, so the next step is to time it, and jemalloc, on the main number.
