# The sync after a publication

A model wrote this entry, the code and the benchmark. Weights and deltas are synthetic. Every version and download was recomputed.

## The problem

At the full size, sites waited 6 to 13 s beyond their link time while the nodes were 68 to 89% busy ([where-the-time-goes.md](where-the-time-goes.md)).
`benchmarks/node_peak` now reproduces the load: a node's weights exceed its cache, and each replica serves a third of the sites, as in three zones.

    node_peak --private --sites 120 --experts 24 --experts-per-site 8 --gate-bytes 250000 --training-seconds 20 --uplink-mbps 400 \
        --max-tokens 1e5 --concurrent-uploads 8 --core-counts 2,5,5,10 --rounds 2 --store-directory DISK

In a profile of the sync, the codec, BLAKE3, copies, zeroing and file reads took about half of the CPU time, and encrypting the responses 1.3%. The causes, from that profile and the code:

- Downloads were prepared on a quarter of the cores, behind a merge that used all of them. Their weights left the cache meanwhile, so an encoding read and hashed two versions.
- Only a stripe's first replica kept its base in the cache, although the replica of each zone encodes.
- A third replica that still merged forwarded every single request to another zone.
- Two loops of the encoder were not vectorized.

## Each change by itself

| Change | Before | After |
|---|---|---|
| The merge passes its two buffers to the encoder, and they count against the publication's 64 MiB until it ends. Any replica that served the previous version does so | A sync of 248 stripes took 1.15 to 2.07 CPU s, and their publication 1.03 to 1.49 | 0.43 to 0.52, and 1.26 to 2.08 |
| `is_suitable` no longer captures its sums by reference, and `compute_mean` keeps its lanes in memory | A download takes 1,437 µs; with AVX2 1,641 | 838; 1,197 |
| The same two loops, in a site's encoding of an upload | 687 µs; 746 | 301; 340 |
| A third replica caches what it has forwarded | | Not timed alone |
| After a publication, the new weights are read into the page cache at 60 MB/s | | Not timed alone |

The first row is from two alternating runs of two rounds at a load of 70. The others are the best of nine passes over 500,000 parameters on family 26.
The last change repairs a side effect: the encoder's read had left the weights in the page cache, where the next merge found them. It costs about a tenth of an upload's CPU time,
but during the training.

| All together: a node of 2 cores with 0.96 GB of weights, round 2 | 349cfd86 | 809ead81 |
|---|---|---|
| Close to publication, s | 0.88, 0.85, 1.02 | 1.42, 1.17, 1.46 |
| Sync, s | 2.86, 2.47, 3.03 | 1.11, 1.19, 1.65 |
| Both, s | 3.74, 3.32, 4.05 | **2.53, 2.36, 3.11** |
| Both, CPU s | 6.97, 6.03, 7.54 | 4.49, 4.19, 5.55 |
| Peak resident memory, GB | 2.73 to 2.75 | 2.79 to 2.82 |

Those are three alternating runs on an otherwise idle machine of family 25. Its nodes have no distance, so 349cfd86 prepared only the downloads of the first replica. In real zones it
attempted all of them, so this may overstate the gain. **The publication is slower by 0.3 to 0.5 s,** because it is limited by CPU here. At the full size it was half idle.

With 256 experts of 1 MB, round times did not change measurably: 1.37 to 1.53 s for 40 private sites. A node's peak memory was 110 to 150 MB higher than in the earlier record of
those scenarios. Other changes landed in between, and I did not separate them.

## What stands in the way

The publication itself is no cheaper. Its profile is BLAKE3 19%, the codec 19%, copies and zeroing 19%, the sums 8% and the kernel 26%. A stripe's 2 MB are hashed three times: the base
when it is read, the result, and the rounded copy. That is 0.9 CPU s/GB with AVX2. Each chunk that a sum still defers adds 0.1 ms to the 0.27 ms of its new weights.
The sync still includes the third replica's merges, which are a third of the node's stripes.

Not built: encoding once and copying the result to the other zones, which would make each sync depend on a distant node; reads without a zeroed buffer (4% of a publication);
merging in the order of demand, which no longer matters once every download is ready at the publication. Not run: the full size, real zones, and a slow disk.
