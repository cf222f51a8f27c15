# Work that grew with the square of the sites

A model wrote this entry. All data is synthetic. Each figure is from one run on a machine whose load was 85 to 150 on 32 cores.

## The close's outlier review

For each submission, the close selected all other sites and found four order statistics of them, inside one entry.

The references without one site follow from the sorted values of all: the rank moves by one if the site's own value is at or above it.
The close now sorts once for each kind of training and each learning rate. It uses the earlier code where fewer than two peers remain.
The results have the same bits, so no feature level is involved. A test compares both ways on 1,000 random populations, and the recorded
logs of the releases still replay.

| 6,000 sites, five nodes, two closes | 565a8f95, release build | Now, development build |
|---|---|---|
| Longest read during a close | 4.7 and 4.3 s | 0.08 and 0.06 s |
| A follower's CPU time | 2.5 and 2.3 s | 0.18 and 0.22 s |
| Elections; reports of a node as down | 1; 3 | 0; 0 |

## Each commit's peers

A commit still selected all other sites. With 6,000 that took 1.1 ms on every node, in the one thread that applies the log, so a burst of commits
needed 7 s. The close's sorted values are now kept between the commits, and each commit moves one value in them.

| Option | Result |
|---|---|
| Compare with a sample of the sites | Changes the rule, and needs a feature level |
| Prove from a bound that a size is usual | The bound of a quantile still visits a third of the sites |
| **Keep the sorted values, and discard them at any other change** | The same bits. A wrapper type discards them at every mutable access, so no caller can forget it |

| 6,000 private sites of 25 experts, the ledger alone, rounds 2 and 3 | Before | After |
|---|---|---|
| All commits | 6.4 and 7.1 s | 0.13 and 0.13 s |
| One check that the noise estimate is current | 8.4 and 7.2 ms | 0.004 ms |

## The estimate of the merged noise

Every witnessed charge sorted all sites' counts and each element of their statistics, under the ledger's read lock.

| Option | Result |
|---|---|
| Cache it by the ledger's index | Useless: sites witness their charges between the commits of others |
| Cache it for some time | The answer would depend on the load |
| Keep running figures in the ledger | Winsorizing needs the extremes, which a subtraction cannot restore. It would also change the state's format |
| **Build it outside the lock, and again once one step in 32 has changed** | Exact below 32 sites, and after every close and publication |

Rounded counts and deviations form a short histogram for each expert, and winsorizing needs only the two least and greatest values.
Among sites with equal rounded counts, those with the least noise are now assumed absent first. Before, their names decided.

With 2,000 sites of 25 experts and 1,024 pooled values, a call cost a node 130 ms of CPU time at 6c194703 and costs 6.7 ms now, with the
ledger entry and a share of the build. The figures that were compared were equal. The check that the estimate is current was still
linear in the sites, and 12,000 of them held one mutex for 90 s a round. It now compares the counts of commits and actions.

## The question for separate machines

Do 12 nodes keep 6,000 private sites on time within 3 s of overhead, with the ledger's leader killed in the burst? And do they publish 73,752 stripes
of 400 sites within 1 s? On one machine the sites' own CPU wait was a third of the overhead at 1,500 sites, and all nodes share one disk. The smallest cluster
that answers it has the 12 nodes, and enough cores for the sites to stay below half of their capacity.

## Twelve nodes on separate machines

12 nodes of 4 cores and 10 site machines of 8 cores, with `experiments/separate-machines/run.py`. Each column is **one** run. The machines are virtual, differ in speed by about
two times, and spend part of their cores on a network tunnel.

### 6,000 sites

Scenario `6000-sites`: private, 256 experts of 48 KB, 60 s rounds, and links of 4/20 Mbps, on which such experts get the encodings of the full size. All sites start together
in round 1. Round 2 is the first burst, without a plan. Round 3 loses the ledger's leader at the peak.

**A first run failed** (commit 77a6ffa1, 8 site machines). The nodes reached their limit of 15,000 connections, which followed from a limit of 20,000 open files, and
sites failed after three minutes of refusals. A site kept a control connection to every node that it had ever probed, and further bulk connections. It now closes those after 10 s, and
opens no further one in an overload. The limit was still reached briefly in the next run. Letting a node close any idle connection would also work, but a test requires 20 for each site.

| | 565a8f95 | b4894b00 |
|---|---|---|
| p99 overhead in rounds 1 to 4; the target is 3 s | 27.6, 55.9, 26.3, 24.1 s | 27.2, 49.1, 32.9, 26.7 s |
| On time | 100% | 100% |
| Violations | 2, of P9 | 0 |
| Log lines of a lost leader; of a node that is down | 89; 73 | 8; 9 |
| Close to publication in rounds 1 to 4, with the close's wait | 3.1, 33.0, 6.8, 3.7 s | 0.2, 30.5, 2.5, 1.6 s |
| The nodes' CPU time | 1,951 s | 2,724 s |
| Downloaded | 53 GB | 78 GB |
| Upload bytes that were sent twice | 20% | 17% |
| The largest node's memory | 1.25 GB | 1.09 GB |

**The overhead is no better than the release's, and the nodes work 40% more.** The ledger is calmer, and the run verifies. Some leadership transfers and reports of nodes as down remain without a fault.

| b4894b00, seconds: half, 90%, last | Round 2 | Round 3 | Round 4 |
|---|---|---|---|
| Sync ends, after the publication | 2.3, 3.4, 14.4 | 1.5, 2.1, 4.3 | 0.9, 1.7, 4.0 |
| Upload starts, after the deadline | -2.2, -2.0, 0.9 | -14.0, -2.3, 2.2 | -11.5, -2.2, 1.1 |
| Upload takes, of which the link needs 0.1, 0.2, 0.8 | 23.9, 29.5, 32.3 | 1.1, 1.6, 3.2 | 0.5, 0.9, 2.0 |
| Begin, chunk and commit: median and slowest 1% | 3.2, 9.5; 0.6, 13; 1.1, 6.2 | 0.14, 0.74; 0.08, 0.56; 0.16, 0.58 | 0.08, 0.41; 0.12, 0.40; 0.08, 0.35 |
| Nodes during the uploads, % busy: mean (most); % disk wait | 59 (91); 2 | 55 (85); 2 | 60 (80); 2 |
| Site machines then, % busy | 28 (55) | 26 (55) | 24 (42) |

In round 2 most of the 6,000 uploads began within 0.2 s, and took 30 s. The mean node was idle for 40% of that, so they waited for the busiest, and 75% more begins and commits were sent than needed.
The plan then spread the uploads over about 28 s, and that schedule is nearly all of the later rounds' overhead.

**The limit.** In round 4 the nodes were 60% busy for about 25 s of uploads, which is 120 ms a site with the tunnel and the background downloads. On 48 cores that alone is 15 s.
A target of 3 s needs 24 ms. A site's 60 KB are no part of it: the cost is its 10 chunk requests, their copies, and a begin and a commit that each call all 12 nodes.
So the hardware does not prevent the target, and the number of messages does. What I would try next, none of it measured:

- Batch the chunk lists and the confirmations of different submissions for one node, as the copies are. Release 0.3.1 sends no chunk lists, which may explain part of its lower CPU time.
- Send a small submission to one node in one request.
- Report only changes of the pending uploads in heartbeats. Near a deadline each node lists up to 6,000 every 150 ms.
- Find out why the sites downloaded 61 GB in 1.5 million requests in round 2. That is the size of exact weights, so their planner probably chose that format for a round.

### 6,144 experts

Scenario `6144-experts`: 400 sites that each send 1,000 experts of 43 KB in 12 stripes, which is 4.8 million chunks in each 100 s round. The sites are **not private**, because each would
then keep 73,752 files. The simulator of 565a8f95 cannot create this model; [many-stripes.md](many-stripes.md) compares with it at 8 sites.

| b4894b00 | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Close to publication; the target is 1 s | 0.77 s | 0.78 s | 0.99 s, after the close had waited 28.9 s |
| p99 overhead | 10.4 s | 12.4 s | 69.3 s |
| The largest node's store | 5.4 GB | 10.5 GB | 10.6 GB |

All sites were on time, and the run verified. The largest node peaked at 1.65 GB, of which the sums are 0.13 GB (calculated), so the limit of 1.5 GB is just missed.
In round 3 the uploads that began last took up to 56 s, while five nodes were busy and the others nearly idle. The stores stopped growing at 10.6 GB, so I suspect
compaction on full disks. I kept no profile, and **the cause is not confirmed**. Once, the leader reported all other nodes as down for under a second.
