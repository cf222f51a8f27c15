# Restores and old disks

## The problem

Scripted faults on 0.1.0 returned one node with its disk from before a restore. Both logs had the same cluster id and similar
terms, so Raft took them for one log: that node led and served version 4, the others served 1799380115, and all reported
ready. A restore also took its version from the operator's clock, undid revocations and reverts, gave a rotated token an
account of its own, and left sites showing `accepted` for discarded rounds.

## Where the incarnation id lives

| Option | Result |
|---|---|
| In the ledger's first command | A disk that holds entries and has applied none has no id, and its log ids can equal the new cluster's. Not built |
| In a file of its own | A damaged or missing file leaves a log of unknown origin. Not built |
| In `node.toml` | The file is outside the data directory, so it says nothing of an old disk unless the disk has an id too, and each restore would need new files on every node. Not built |
| **In the log's hard state** | Every frame repeats it, so it is atomic with the log and is lost only with it |

A client hedges the request that creates a cluster. Two nodes that each drew an id would never agree, so only the voter with
the lowest id begins the log. One header carries the id on all three kinds of peer request, and on responses too, because a
node of 0.1.0 checks nothing.

## What a node with an old disk does

Isolation alone is safe, but it needs an operator, and it blocks the other voters when all of them restart. The fault model
allows a rolled-back minority to cost time only, so the node sets its data aside and restarts. It deletes nothing: that disk
may hold the only copy of the discarded rounds.

The first design ordered incarnations, and let any message of a newer one stop a node for good. One misplaced disk from a
rehearsed restore would then have stopped a working cluster. Now only a node that reaches a majority sends the notice, and
a node that is not a member merely stops serving until its process ends.

A former majority that starts after the restore can still serve until the first notice arrives, and for as long as the new
cluster cannot reach it. The simulation found a site that had synced the restored version, sent its submission to an old
address in its cache, and got a final refusal there. Clients therefore name the latest restore that they know, and an older
node refuses them. For the other sites, closing the gap would need a lease from outside both clusters.

In 17 of the first 200 seeds, a member with its old disk rejoined the former majority, and served the old version at one of the
new cluster's addresses for some milliseconds. Waiting two seconds for a notice left 2 failures in 1,000 seeds, in which the
new cluster needed longer for an election. The member's `node.toml` lists the new nodes, so no timer is needed: a node does
not serve while its file lacks most of its voters and lists a node that its ledger has never had. A file that is merely out
of date lists only members and removed nodes. With that rule, all 1,000 seeds pass.

## The version

| Rule | Goes backward if |
|---|---|
| The operator's clock, as in 0.1.0 | The clock was fast at an earlier restore |
| A fixed gap above the highest recorded version | The directory is an old copy, and the same backup is restored twice |
| **The larger of that and the nodes' clock** | The record of an earlier restore is missing, and that restore was ahead of the clock |

The clock counts milliseconds, so that the gap of 10,000,000 rounds is under three hours. In seconds, a second restore would
have stayed ahead of the clock for 115 days.

## Actions after the backup

The history is matched to the backup by request id, not by time, because the times come from different nodes' clocks. The
first ledger entry applies the later actions, so a revoked token never works in between. The inventory's token hashes alone
do not suffice: in an old copy of the directory they would bring back a rotated token. They are used only for an account
that no action has ever given a token.

A revert to a version that the backup lacks cannot be repeated. Backing up every retained version would multiply a backup's
size, and a warning would leave 400 sites training on weights that an operator withdrew. So that restore is refused.

## A removed node's certificate

A list of allowed names fails on a node that lags: it would refuse a new leader that it has not heard of. A revocation list
needs every serial number ever issued, and a manual step on each node. Nodes therefore refuse the names in the archived
`remove-node` actions, which also covers removals by 0.1.0. A node with an empty disk knows none until it has caught up.
