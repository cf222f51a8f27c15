# The close waits for the cluster

docs/load.md has the rule and the current figures.

## The problem

Release 0.2.0 closed on the clock. On five nodes, 15% of a `deadline-burst` was on time, and 57% on twelve with a leader fault at the
peak. A deferred chunk is decoded three times and a late publication shortens the next round, so an overload fed itself. A prototype that
waited for any pending submission reached 100%, but one dead site would have cost every round the whole bound.

## Which evidence

| Candidate | Verdict |
|---|---|
| A site's upload rate against its earlier rounds | A trickling site looks the same, and round 1 has no reference |
| CPU, disk and link counters | Three thresholds, and no node knows its link's rate: these machines' links carried 100 to 430 MB/s |
| The age of requests that a node has received in full | **Chosen.** Copies cross the same links as uploads, so it rises with a saturated link too, and no site can raise it |

On links that saturated at about 400 MB/s of ingest, the nodes reported delay from about 330 MB/s on. With three nodes on one core they did from about
half of the peak rate. Pauses and elections leave no request to age, so a gap between the leader's ticks counts as an outage.

The evidence advances one clock, which the heartbeats copy to every node. An upload's allowance is the difference between two readings. That needs no
ledger command, and a new leader continues from its copy.

## Stragglers cost a second

My first version waited for every upload that had overlapped a delay. `deadline-burst` plans 5% of its uploads to end up to 1 s late, and those
overlap the peak. So a cluster that was delayed for half a second waited a whole one, at every other site's expense.

| `deadline-burst`, 12 nodes of 8 cores, rounds 2 and 3 | Close to publish, s | p99 overhead, s |
|---|---|---|
| Waits for all (22f818b, two runs) | 0.97 to 1.18 | 1.86 to 2.75 |
| A site declares its lateness (aa1745a with the planner's rate, one run) | 0.13, 0.15 | 1.02, 1.08 |

About 0.2 s of the second column's gain is the faster sync. The declaration can only shorten the wait, so a lying site gains nothing.

- **Wrong guess:** to be safe, the client first computed its lateness at the highest rate that congestion might have hidden, up to four times the measured one.
  On real links nearly every sample is partly congested, so almost no straggler declared itself, and closes still waited 0.6 to 1.1 s. It now uses the planner's rate.
  A site above 20 Mbps whose every sample was congested, and that ignores its planner, can therefore call itself late wrongly. The close still waits for it
  once it has waited twice that lateness for others.
- A site that the cluster stalled before its begin declared itself late. The client now subtracts the time that its requests were stalled.
- A site that knew only the deadline from before an empty period was a whole period "late". The simulator's new P9 check found that.

## What the deterministic simulation found

`moefed-determinism --punctuality` pauses, kills, isolates or slows the leader, a follower or all nodes before a deadline, beside a late, a dead and a trickling site.
No version with the wait deferred a punctual site in it. It found three ways to wait in a healthy round:

| Seeds | Cause | Fix |
|---|---|---|
| 14 of 100 | A node that returned early in a period gave the failover allowance to that whole period | The allowance goes to the uploads that began before the return |
| 2 of 100 | A new cluster's first leader took its missing state for half a period of outage | An unknown outage is at most the period's age |
| 1 of 150 | An outage between a close and its publication counted for the next round | The same bound |

## A uniformly slow cluster kept moving its leader

Overloaded nodes miss heartbeats for 0.6 s and more, and a commit can take 3 s. The leader took both for broken links, and moved twice in four rounds.

| Attempt | Result |
|---|---|
| Ignore failures shorter than 2 s while uploads saturate | Three moves in ten rounds: forwarding stalled for longer, and the sync's peak has no uploads |
| A stall counts only while no site's entry is committed; a byte limit counts as overload | None in ten rounds on one machine. One on separate machines, in a sync before any limit |
| The peak of a sync counts too | None in ten rounds of `token-routing`. One on five nodes with 8 MB experts, whose nodes were silent in turn for over 2 s |
| The same node must be silent throughout | The current rule |

It costs a real partition during an overload up to 2 s.

## Each chunk once

`overloaded_cluster_names_no_node_as_slow` is strict again. A header that says when most nodes are overloaded left 4 of 40 seeds with one repeated chunk. In two, the header
lapsed while the last nodes drained. In two, the site abandoned a node that had missed a probe. With the header remembered for 10 s, and a node's silence compared with the slowest
recent transfer, 60 of 60 pass.

## What the independent check found

| Deferred punctual site | Cause | Change |
|---|---|---|
| A short upload to nodes that ran 4 ms in every 304 | Its begin was in no queue yet, and only outages waited for begins | Any current delay does, and a late tick of the leader is one |
| After 18 s of silent packet loss, or 4 s without any node | Connections back off for longer than the 3 s that retries were allowed | As long again as the outage, up to 30 s |
| One that stayed 4.8 s on a paused leader | The failover allowance was 1.5 s, and 2 s of silence counted as abandonment | Both are 6 s while a node is down |

With those changes, its three reproductions accepted 65 of 65 punctual submissions. The third row's site was stuck because of a fault in the client's probes, which is fixed too.
The longer failover time first excused later uploads in a healthy round, in 2 of 60 seeds. Without that, 1,000 of 1,000 pass.

## Details of the rules in release 0.4.0

- Failures at intervals shorter than a failover add twice its time, plus the time that they span.
- An API address counts as failed only if it answered within the last period and `max_close_delay`. The other voters probe every 5 s, so a new
  leader has such an answer too. A stalled barrier does not count on a node that stores delayed chunks.
- A node that has been down for `replace_node_after` and holds no stripe does not count as down.
- A wait during which no waiting chunk is stored, and after which no request still waits, is a stall and does not lower the capacity.
- After a restart of all nodes, the plan is measured again in one round.
