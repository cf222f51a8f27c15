# A node that is slow but answers

## The problem

Killed and paused nodes cost a site under 2 s. But on machines of uneven network speed uploads were delayed by seconds, and
ingest on 48 nodes was slower than `baseline`. I suspected three recent changes (separate-machines.md), and none of them was
the cause. A controlled test showed it at once: `experiments/slow-nodes/run.py` gives each of six nodes a network namespace,
and limits one to 160 Mbit/s, about a quarter of what it needs. **p99 overhead rose from 1.3 s to 13 s, with 18% on time.**

Replication was not at fault, because it waits for a majority only. Sites were. A slow node answers probes, so it was never
"down", and a hedge waited for twice the site's whole queue plus a second. So each site kept sending the node its share.

## The design

Two detectors, because neither sees everything.

- **The replicas** compare copies of one chunk. A copy that is not stored 250 ms after the majority is late. The ledger leader
  calls a node slow when two nodes report most of their copies to it as late, and every response tells sites. It also gives
  up the leadership if it is slow itself. This is a clean signal, shared by all sites and kept between rounds. But it needs
  uploads, and it misses a slow outbound link.
- **A site** repeats a transfer on another replica when its link has been idle for 200 ms plus two round trips. If the
  repetition is faster, it avoids the first node for a minute. A transfer's own duration is no signal: up to 0.7 s of it is
  the site's queue.

`deadline-burst`, 60 sites, two rounds, the ledger's leader limited; three alternating runs at commit 17f5ffc. The runs had 8
shared cores, data on tmpfs, and no violation. A build disturbed the second run of each row.

| | p99 of round 1 | p99 of round 2 | On time |
|---|---|---|---|
| Before (120ccdc) | 15.1, 14.6, 15.5 s | 6.8, 8.0, 8.3 s | 14 to 22% |
| The replicas' detector alone | 6.5, 7.2, 6.5 s | 0.53, 1.14, 0.61 s | 100% |
| The site's detector alone | 2.6, 4.8, 2.1 s | 2.5, 2.2, 1.8 s | 100% |
| **Both** | 1.4, 2.7, 1.7 s | 0.56, 0.95, 0.64 s | 100% |
| Both, with only a follower's outbound link limited (before, one run: 11.7 and 5.8 s) | 2.2, 2.3, 1.7 s | 0.62, 1.16, 0.55 s | 100% |
| Control: no slow node | 0.66, 0.71, 0.79 s | 0.67, 0.61, 0.60 s | 100% |

A slow node now costs each site about a second once, in the download that precedes any upload, and then nothing measurable.

## False alarms

When every node is overloaded, each looks slow to some site, and a hedge only adds load. 100 unthrottled sites on six nodes and 8
cores, one run each:

| The site's rule | Hedged uploads | Bits a parameter |
|---|---|---|
| No early hedge (120ccdc) | 5 | 21.13 |
| Mark the node, and hedge all of its transfers | 2,346 | 23.88 |
| The same, with a threshold that follows the usual idle time, and an upload window that starts at 2 MiB | 1,404 | 22.58 |
| At most three hedges at a time, and a third of the nodes marked | 132 | 21.26 |
| Mark a node only when the hedge wins; a useless hedge keeps its permit for 3 s | 438 | 21.58 |
| Also only toward a node that has no backlog (**chosen**) | 200 | 21.33 |

The adaptive threshold failed because an overloaded site measures its share of the cluster as its link's rate, so its link
never looks idle to it. The fourth rule resends least, but false marks filled its quota, after which a node that was really
slow could not be marked. The small initial window also ended the refusals for lack of upload memory, from 201 to none.

I first let a leader transfer its leadership only after 5 s in office, against alternation. A deterministic test then paid
0.4 s for a commit through the slow leader. It now transfers at once, but only to a voter that nobody reports as late.

## Every node at a different speed

Twelve nodes at 63 to 364 Mbit/s, which is the test machines' spread at an eighth of their rate; one run each, at commit
a7209b9. A replica set moves no faster than its second-slowest member.

| | Before | After | Floor |
|---|---|---|---|
| Upload of 20 unthrottled sites, slowest site | 6.9, 8.9 s | 4.3, 5.0 s | 3.9 s |
| Sync of 50 sites, p99 beyond their link time | 8.1, 5.8 s | 5.0, 4.0 s | 3.6 s less the link time |

With links of 95 to 247 Mbit/s, just below what `meridale` needs at 50 sites, p99 was 16.4 s before, and 6.2, 8.5 and 13.4 s in
three runs after. The links' counters were at their limits throughout the peaks.

## What is left

- Sites avoid a slow node for downloads too, although its outbound link is then idle. If its two partners are saturated, that
  wastes up to a third of the replica set's outbound rate. A node that is behind often lacks the new weights anyway.
- Two slow nodes in one replica set delay every submission, unless they are given lower capacities (ingest-scaling.md).
- A site behind a load balancer cannot choose its node. Other nodes forward around the slow one, but if the site is routed to
  it, only the ordinary hedge helps.
- A slow disk takes the same path as a slow inbound link, but only the link was measured.
