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
