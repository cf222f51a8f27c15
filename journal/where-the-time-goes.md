# Where a round's time goes at the full size

## The question for separate machines

What does a round in the default privacy mode cost 400 sites with 256 experts of 40 MB in three regions, and which part is
the link, the cluster, the site or waiting? One machine cannot tell: the sites hold 4 TB of weights and download 5 GB a
second. A machine has 32 GiB of disk, so two sites share one, and the nodes' two rounds of chunks need 18.

## Method

`experiments/separate-machines/run.py`, scenario `private-full-size`, and `timeline.py`. 400 sites with synthetic noisy deltas
train 10 to 40 of 256 experts, five of them hot, over 20/100 Mbps links with a 30 ms round trip. The regions are 30, 45 and 70 ms
apart. Round 1 has the first download and closes early; the tables are of the 15-minute rounds after it. Every version was
recomputed. The machines are virtual, their network is a tunnel that runs on their own cores, and their speeds differ by up
to a factor of two. Each table is **one run**. Simulated sites load no model and draw no noise; `benchmarks/private_round.py`
measures that part. The author is a model.

**The limit** is the largest site's link time plus 0.5 s for four round trips and a publication that writes a node's weights
once. The bytes are the fewest that kept the accuracy in paired runs: 1.5 bits up and 1.1 down, for 40 experts and the gate.
That is 30.2 + 4.4 + 0.5 = **35 s**.

## Before: release 0.3.1 (565a8f95)

21 nodes of 4 cores, and 200 machines of 2 cores for the sites. The nodes' links carried 58 to 449 MB/s in (median 210).

**Site time: 163 s at the median, 199 s at p99, and 206 s for the last, against the limit of 35 s.** All 400 were on time. The
sites uploaded 45 GB and downloaded 450 GB.

| Phase, seconds | Half | 90% | Last | Link time: half, last |
|---|---|---|---|---|
| Sync ends, after the publication | 91.0 | 91.9 | 113.3 | 89.9, 89.9 |
| Encoding takes | 0.7 | 1.1 | 2.3 | |
| Upload starts, after the deadline | -63.7 | -34.2 | -26.9 | |
| Upload takes | 54.6 | 74.9 | 84.0 | 45.5, 71.4 |
| Acknowledgement, after the deadline | -9.8 | -3.1 | 5.0 | |
| Publication, after the deadline | 6.7 | 6.7 | 6.7 | |

| Request | Count | Median | Slowest 1% |
|---|---|---|---|
| Weights | 2,067,045 | 0.92 s | 3.9 s |
| Begin | 400 | 0.23 s | 0.53 s |
| Chunk | 202,716 | 0.92 s | 6.3 s |
| Commit | 400 | 0.27 s | 0.42 s |

| Up to the 90%: mean (busiest machine) | Computing, % | Disk wait, % | Idle, % | In, MB/s | Out, MB/s | Written, MB/s | Waiting for |
|---|---|---|---|---|---|---|---|
| Sync, nodes | 46 (60) | 0 | 54 | 1 | 234 (245) | 5 | The sites' downlinks |
| Sync, site machines | 52 (84) | 11 (24) | 37 | 24 of 25 | 0 | 213 | Their downlinks, 99% full |
| Upload, nodes | 45 (74) | 1 | 54 | 67 (70) | 44 (62) | 67 | The sites' uplinks |
| Upload, site machines | 12 (37) | 0 | 88 | 0 | 2 (4) | 0 | Their uplinks, and replies |
| Publication, nodes | 23 (36) | 3 (5) | 74 | 1 | 1 | 188 (212) | The last uploads, for 5.0 of 6.7 s |

**Why the last were last.**

- The five last syncs had the same bytes as all others, and were on three machines. The busiest site machine was 84% busy, decoding
  and writing 10 GB of f32 for each site: slower machines. That tail is 21 s.
- The last uploads had more work, 40 experts. But every upload took 1.16 times its link time (deciles 1.10 to 1.25), and framing and
  repeats were only 4% of that (2 to 7). The uplink was idle for the rest, while the site waited for slow replies.
- The publication waited for those uploads.

**What follows.** The links are busy, so send less: 450 GB of downloads, of which a site needs a tenth at once, and 3.6 bits up.
Then keep the uplink full while replies are slow, and shorten the reserve. The nodes' processors are not the limit.

## The second question for separate machines

Where does the time go after the smaller encodings, the background download and the shorter reserve, and what do two lost nodes cost at
the full size? A site's cache is now encoded, so three sites share a machine, and 15 nodes hold the chunks. Beside it, six nodes answer
whether distance and double failures cost on real links what they cost on one machine.
