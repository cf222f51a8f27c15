# Where a round's time goes at the full size

## The question for separate machines

What does a round in the default privacy mode cost 400 sites with 256 experts of 40 MB in three regions, and which part is
the link, the cluster, the site or waiting? One machine cannot tell: the sites hold 4 TB of weights and download 5 GB a
second. A machine has 32 GiB of disk, so two sites share one, and the nodes' two rounds of chunks need 18.

## Method

`experiments/separate-machines/run.py`, scenario `private-full-size`, and `timeline.py`. 400 sites with synthetic noisy deltas
train 10 to 40 of 256 experts, five of them hot, over 20/100 Mbps links with a 30 ms round trip. The regions are 30, 45 and 70 ms
apart. Round 1 has the first download and closes early; the tables are of the 15-minute rounds after it. Every version was
recomputed, except where stated. The machines are virtual, their network is a tunnel that runs on their own cores, and their speeds differ by up
to a factor of two. Each table is **one run**. Simulated sites load no model and draw no noise; `benchmarks/private_round.py`
measures that part. The author is a model.

**The limit** is the largest site's link time plus 0.5 s for four round trips and a publication that writes a node's weights
once. The bytes are the fewest that kept the accuracy in paired runs: 1.5 bits up and 1.1 down, for 40 experts and the gate.
That is 30.2 + 4.4 + 0.5 = **35 s**.

## Before: release 0.3.1 (565a8f95)

21 nodes of 4 cores, and 200 machines of 2 cores for the sites. The nodes' links carried 58 to 449 MB/s in (median 210).

**Site time: 163 s at the median, 199 s at p99, and 206 s for the last, against the limit of 35 s.** All 400 were on time. The
sites uploaded 45 GB and downloaded 450 GB. This run also sent noise in the router rows of unsent experts, which the
private loop leaves at zero: about 2 s of each upload (calculated).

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

## After: commits 1998d58d and c3497035

15 nodes of 4 cores, whose links carried 70 to 418 MB/s in (median about 245), and 134 machines of 2 cores for the sites. That is less hardware than
before, on other machines. Two runs were made on the same machines. Each lost two replicas of one set, silently and for good, after 100 acknowledgements of round 3.

| Run | Round | Site time: half, p99, last | Over the limit of 35 s | Downloaded | Uploaded | Late sites |
|---|---|---|---|---|---|---|
| 0.3.1, above | 2 | 163, 199, 206 s | 5.9 times | 450 GB | 45 GB | 0 |
| 1998d58d, 15-minute rounds | 2 | 47.6, 62.3, 63.8 s | 1.8 times | 389 GB | 20 GB | 0 |
| | 3, two nodes lost | **Not published** | | 148 GB | | |
| c3497035, 5-minute rounds | 2 | 49.0, 66.1, 68.9 s | 2.0 times | 385 GB | 20 GB | 0 |
| | 3, two nodes lost | 62.9, 78.7, 81.6 s | 2.3 times | 148 GB | 20 GB | 0 |
| | 4, without them and without training | 46.3, 64.9, 77.4 s | 2.2 times | | | 0 |

Round 2 includes each site's first download of the experts that it does not train, so round 3 has the usual volume. A real site adds about 3 s for
its load, noise and momentum ([private-step-speed.md](private-step-speed.md)).

**The first run failed its check.** All 400 submissions of round 3 were acknowledged, and the round never published. Three chunks of one site had their only two
copies on the lost nodes, and the status said so. The site would have resent them, but a simulated site exits after its last receipt, and round 3 was the last.
My scenario was at fault, and so would be a hospital that stops its script at that moment. The second run has a fourth round, another seed and shorter rounds to save
machine time. It verified. So the interval in which a chunk has only two copies is real at this load, and it has not been shortened.

| Phase, seconds: half, 90%, last | 1998d58d, round 2 | c3497035, round 2 | c3497035, round 3, two nodes lost |
|---|---|---|---|
| Sync ends, after the publication | 12.2, 12.9, 13.8 | 14.9, 15.9, 19.3 | 10.6, 11.2, 11.4 |
| Its link time | 3.9, 5.6, 6.9 | 3.6, 5.2, 6.3 | 3.2, 4.6, 5.0 |
| Encoding takes | 1.0, 1.6, 2.9 | 1.1, 1.7, 4.5 | 0.9, 1.7, 4.0 |
| Upload starts, after the deadline | -26.8, -14.5, -11.7 | -25.8, -14.1, -11.7 | -27.2, -16.4, -11.8 |
| Upload takes | 23.5, 34.1, 39.2 | 24.0, 34.5, 39.5 | 30.2, 44.0, 56.9 |
| Its link time | 20.0, 29.4, 31.8 | 19.2, 29.4, 31.8 | 19.2, 29.4, 31.8 |
| Acknowledgement, after the deadline | -2.8, 0.2, 3.0 | -1.4, 0.4, 3.7 | 7.9, 11.9, 13.8 |
| Publication, after the deadline | 7.6 | 7.2 | 24.0 |

| Request, seconds: median, slowest 1% | 1998d58d, round 2 | c3497035, round 2 | c3497035, round 3 |
|---|---|---|---|
| Weights | 0.08, 2.2 | 0.08, 2.1 | 0.07, 2.1 |
| Begin | 0.18, 0.74 | 0.17, 0.50 | 0.20, 0.57 |
| Chunk | 1.7, 6.4 | 1.5, 6.1 | 1.5, 6.0 |
| Commit | 0.27, 0.79 | 0.19, 0.54 | 2.3, 5.2, with three attempts a site |

| c3497035, up to the 90%: mean (busiest machine) | Computing, % | Disk wait, % | Idle, % | In, MB/s | Out, MB/s | Written, MB/s | Waiting for |
|---|---|---|---|---|---|---|---|
| Sync, nodes | 68 (89) | 1 | 31 | 7 | 87 (98) | 12 | The busiest nodes' processors |
| Sync, site machines | 39 (91) | 0 | 61 | 9 of 37 | 0 | 2 | The nodes |
| Upload, nodes | 62 (70) | 1 | 37 | 92 (96) | 61 (85) | 92 | The sites' uplinks, and the slowest nodes' links |
| Upload, site machines | 14 (45) | 0 | 86 | 0 | 3 (5) | 4 | Their uplinks, and replies |
| Publication, nodes | 43 (58) | 7 (12) | 49 | 8 | 17 | 219 (265) | The last uploads, for 3.7 of 7.2 s |
| Publication after the loss, nodes | 43 (92) | 3 (12) | 54 | 40 (57) | 43 (**411**) | 97 | One node's link and processors |

The counters show use, not causes: the last column is my reading of them. Computing includes the tunnel.

**Why the last were last.**

- Syncs end together whatever their size: in round 3, a site with 2.3 s of link time and one with 5.0 both ended at 11.4 s. They waited for the cluster. Nodes sent only
  90 to 100 MB/s where they had sent 234 before, and the busiest were 89% busy. I attribute that to encoding the downloads, and to third replicas that still merge; I took no profile.
- The last uploads had more work. At the peak, 400 uplinks offer 200 MB/s to each of 15 nodes, and three nodes' links carried less than 145.
- After the loss, the one remaining replica of the set was the only source for all substitutes. The busiest node sent 411 MB/s at 92% of its processors, and the leader took that replica for unavailable once.

## Six nodes in three regions

400 sites, `deadline-burst`, 2 MB experts, 45 s rounds, quantized deltas without noise; six nodes and twelve site machines of 4 cores. All runs used the same machines, one run each, and verified.
With the delays, the nodes' links carried 77 to 365 MB/s in (median about 145); without them, 143 to 378. The scenarios are `regions` and `regional-faults`.

| p99 overhead, seconds (late sites) | 0.3.1 | 1998d58d | c3497035 | The links' floor |
|---|---|---|---|---|
| One region, rounds 2 to 4 | 10.8 to 11.7 | | 11.5 to 12.7 | 2.3 to 3.5 |
| Three regions, no fault | 14.6, 14.2 | 14.6, 12.8 | 13.0, 14.9 | 7.4 to 10.9 |
| Two nodes of different regions paused at the peak | 85.2 (272) | 30.4 | 24.9 | 12.5 to 14.3 |
| The next round, still without them | They had returned | 31.0 | 21.4 | |
| The round after their return | 14.0 | 21.4 | 16.8 | |
| A region paused at the peak | 15.6 | 16.4 | 15.7 | 12.5 to 14.4 |
| Another node, two rounds later | 88.6 (297) | 27.3 | 22.0 | |
| On time, all rounds | 85.0% | 100% | 100% | |
| Upload bytes that were sent twice | 15.0% | 5.4% | 5.1% | |

Two lost nodes add about 11 s against a target of 7, of which the links explain about 6. Three regions add about 1.7 s against a target of 1, on links that the delay also slows.
In healthy rounds the close waited 1.6 to 2.5 s, where 0.3.1 waited 0 to 1.3. The schedule is 7 to 10 s of every healthy figure, far above the one-region floor.

## All pairs on one machine

`benchmarks/regions.py --sites 60` at commit 020a545e, with zones 70 ms apart, on a 32-core machine. **No site was late, and no promise was violated, in any of the 36 runs.**
To save time I ran three at once, which was a mistake: they delayed each other so much that the overheads cannot resolve the targets of 1 and 7 s.

| p99 overhead, seconds: median (range) | Runs | The fault's round | The next |
|---|---|---|---|
| No fault | 3 | 7.0 (3.3 to 8.7) | 6.2 (4.8 to 8.5) |
| One node | 3 | 13.0 (6.7 to 15.8) | 5.4 (5.0 to 15.8) |
| Two killed, all 15 pairs | 15 | 5.4 (3.6 to 15.3) | 5.4 (2.0 to 9.4) |
| Two paused, all 15 pairs | 15 | 7.3 (4.5 to 13.2) | 3.9 (1.7 to 16.7) |

## Rounds without noise

With 100 unthrottled sites, commit 6e8d3fab took 1.58 to 1.97 s a round against 1.37 to 1.60 for 0.3.1, in three alternating runs. Commit c3497035 took 0.89 to 1.17 s against 1.05 to 1.19,
in two alternating runs on another machine. Between them, a sync stopped decoding each stripe twice. I did not confirm that as the cause, so docs/performance.md has the worse figure.

A first private comparison took 5.0 s a round. Its rounds were nominally 10 minutes long, so the planner sent the 1 MB experts of small sites losslessly. The comparison now has rounds of 22.5 s.

## What stands in the way

| Gap to the limit, for the largest site | Seconds | Next step |
|---|---|---|
| The sync waits for the nodes | 6 to 13 | Profile the nodes after a publication. Encode the download while the new weights are still in memory, on the replica of each zone |
| The upload exceeds its link time | 5 to 8 | These nodes' links. The schedule already moves uploads up to 9 s earlier, and that is site time too |
| The close's wait, and the publication | 3.5 each | The publication writes 2 GB a node, and its rate is near this disk's 0.44 GB/s |
| Two lost nodes | 13 more | One source serves all substitutes. Sites could send to the substitutes from their spools |

Not run: 20/20 Mbps links, six nodes at the full size, nodes with 10 Gbps links, and 0.3.1 through a double loss at the full size.
