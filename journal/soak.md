# Soak: 300 rounds under random faults

The question was whether any promise breaks over many faults, and whether memory, disk and the ledger's log level off.
Both runs had 5 nodes and 12 sites with 16 experts of 128 KiB, on a 32-core machine that was shared and at load 100 to
300. Figures are the largest node's maximum over each 50 rounds, in MB.

## With faults

A development build of the commit "Signal all site processes before waiting for any", with the nodes on disk:

    moefed simulate --workload random-faults --sites 12 --experts 16 --expert-bytes 131072 --rounds 300 --round-duration 1.5s

It took 501 s and had **no violation**: all 301 versions equal their recomputation. There were 130 node faults (41 kills,
27 pauses, 24 rollbacks, 22 isolations, 16 wipes; 8 of the 130 hit all nodes) and 92 site crashes. Of 3,600 submissions,
2,655 were accepted, 763 deferred and 182 refused. The longest round took 6.8 s. It ran once, with seed 1.

| Rounds | 1-50 | 51-100 | 101-150 | 151-200 | 201-250 | 251-300 |
|---|---|---|---|---|---|---|
| Resident memory | 142 | 155 | 187 | 143 | 220 | 160 |
| Data directory | 129 | 185 | 203 | 162 | 204 | 197 |
| Raft log | 1.2 | 2.3 | 3.5 | 4.8 | 5.7 | 4.2 |

## Without faults

A restart resets a node's memory and a wipe its disk, so the table above would hide a leak. The control is the release
build of `baseline`, on tmpfs, with no violation:

    moefed simulate --workload meridale --sites 12 --experts 16 --expert-bytes 131072 --rounds 400 --round-duration 1m \
        --no-training --close-early --unthrottled

| Rounds | 1-50 | 51-100 | 101-150 | 151-200 | 201-250 | 251-300 | 301-350 | 351-400 |
|---|---|---|---|---|---|---|---|---|
| Resident memory | 180 | 270 | 366 | 420 | 456 | 482 | 501 | 518 |
| Data directory | 156 | 218 | 228 | 192 | 181 | 164 | 238 | 243 |
| Raft log | 1.2 | 2.5 | 3.7 | 4.9 | 5.8 | 3.2 | 4.4 | 5.5 |

## Conclusions

- Disk levels off: 2.6 GB of deltas passed through, and no node exceeded 243 MB. Only the archive of receipts and round
  records grows, by design, at 8 KB a round.
- The Raft log is a sawtooth below 6 MB, because it is deleted in 4 MiB segments.
- **Memory has not been shown to level off.** It slows once the weights and download caches (256 MiB together) are full,
  but still grew by 0.35 MB a round at round 400, for a model of 2 MB. Fragmentation and a leak both fit that curve.
  Repeat the control with a few thousand rounds after any change to the allocator or the caches.
