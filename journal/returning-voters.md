# Returning voters

## The problem

Raft assumes that a voter remembers its votes and acknowledgements. A node with an empty or restored disk does not, and a
restored disk looks valid. The model finds a lost entry in six steps when the disk is trusted: a follower acknowledges an
entry, is rolled back, and is elected by the node that never had it. The fault model allows this on a minority, while
restarts and power loss of all nodes must need no operator.

## Options

| Option | Result |
|---|---|
| Trust the disk | Loses entries. Kept as `assume_no_disk_rollback`, and even there a node that knows it was emptied does not count. It gains an unattended restart when a majority restarts and a voter stays down. |
| Rejoin as a learner under a fresh Raft id, then swap ids (the first plan) | Not built. Each restart costs several membership entries, and a process must keep two identities until the swap commits. A power loss in the middle leaves the poll with two ids for one disk. |
| **Fence:** keep the id, and stay out of quorums until the leader has committed a new entry | Chosen. One blank entry per restart. A campaign that holds a forgotten vote began before that entry, so a quorum now refuses it. |
| **Poll** of all voters when there is no leader (the first plan) | Chosen, with three corrections below. |
| Poll four of five voters | Unsafe with one rollback: the missing node can be a candidate that holds the forgotten vote. With two rollbacks it can also be the only holder of a committed entry, so no refinement meets the fault model. |
| Resume two terms ahead, so that candidates need not be polled | Not built. Nodes that resume one after another would keep raising the term and deposing the new leader. |

## Corrections to the poll

1. **Ask twice.** Reports are taken at different times. A voter can report before it votes, and the candidate after it has
   won and been rolled back itself. Requiring the same process in two rounds gives an instant at which all reporters were
   running. It takes five voters and two rollbacks, so the earlier model with one rollback could not see it.
2. **Ask every node that can campaign.** A joint membership can survive a power loss only on the incoming node, which then
   campaigns although no polled log names it as a voter. A committed entry now marks a node *electable* before its
   promotion, and the mark outlives its demotion. Forbidding such a node to campaign was rejected: it can have the longest
   log and block everyone else.
3. **Compare only the logs of nodes that can lead.** This was a bug in the first implementation, and it stopped the cluster
   permanently. A leader replicates before it flushes, so after a power loss an electable learner could hold the longest
   log. That became everyone's floor, and no candidate reached it. I had believed that taking the lowest valid floor
   covered learners; it covered only those that are not electable. The 100 default runs passed. Seeds 379, 456 and 1245 of
   the random fault test failed, as did 8 of about 10,000 whole-cluster simulations. The model had checked safety only, and now
   also checks that the floor is reachable.

Two smaller rules: a polled floor is computed again while there is no leader, because it can be an entry that was never
flushed. And a log that lacks a membership known to be committed gives no floor, or a node restored to the time when it was
the only voter would resume alone.

One liveness gap remained. The most recent voter's log ends in a joint
membership whose new side is mostly learners, and those learners hold an unflushed entry of a later leader that never had
that membership. They refuse the only candidate at the floor. [V3](bugs/bug-V3-no-leader-after-power-loss.md) has the fix.

## Model checking

`crates/consensus/tests/recovery_model`, with stateright. The properties are leader completeness, no reuse of a ballot that
has won, and a reachable floor. The search is exhaustive within these bounds, which are small. It is a model of the protocol,
not of the code: a leader sends its whole log at once, and a rollback restores a prefix of the log. "Atomic" takes all
reports of a poll in one step. Five voters are reduced by symmetry.

| Nodes | Ballots | Entries | Restarts | Damaged at once | Poll | States |
|---|---|---|---|---|---|---|
| 3 voters | 2 | 2 | 2 | 1 | interleaved | 2,535,442 |
| 3 voters | 2 | 1 | 3 | 1 | interleaved | 2,692,514 |
| 3 voters | 3 | 2 | 2 | 1 | atomic | 3,981,467 |
| 5 voters | 2 | 2 | 2 | 2 | atomic | 3,218,179 |
| 5 voters | 2 | 1 | 3 | 2 | atomic | 1,118,774 |
| Replacing one of 3, from the electable mark | 2 | 2 | 2 | 1 | atomic | 10,201,842 |
| The same, from the joint membership | 2 | 2 | 2 | 1 | atomic | 6,918,504 |
| The same by single-voter changes | 2 | 2 | 1 | 1 | atomic | 1,354,467 |
| The whole replacement | 2 | 4 | 1 | 1 | atomic | 52,455,602 |
| From the electable mark (before correction 3 only) | 2 | 2 | 1 | 1 | interleaved | 7,433,987 |

Three ballots with five voters, and with a replacement, did not finish in 15 minutes. Two counterexamples lie outside the
searched bounds (corrections 1 and 2). They are written out as traces, which the tests replay against both the weakened and
the real protocol. So the real protocol is shown to refuse those traces, not every trace of their depth.

## Each rule by itself

Each rule was removed from the model, from the code, or from both.

| Rule removed | Model | Simulated tests that fail |
|---|---|---|
| All of recovery | loses an entry | 7 |
| The fence is a new entry | loses an entry | not tried |
| Second poll | loses an entry (trace) | not tried |
| Poll electable learners | loses an entry (trace) | not tried |
| Report unflushed entries | loses an entry | not tried |
| Promise the reported ballot | loses an entry | 0 at first; 1 after the test stopped deposing the old leader by accident |
| No vote below the floor | loses an entry | 5 |
| No campaign below the floor | loses an entry | 2 |
| Compare only logs that can lead | floor unreachable | 0 at first; 1 with a new test |
| Compute the floor again | not modelled | 1 |

After correction 3, 800 seeds of each of the three random fault tests passed (0 to 199, 500 to 699, 1000 to 1199 and 1500 to
1699), as did the three seeds that had failed. Those three fail again when the correction is removed.

## Time to a settled role

Five processes on loopback with TLS and fsync, on a shared 32-core machine at load 40 to 110. A restart of one, two or all five
takes 0.17 to 0.46 s. Three restarted while the leader ran took 3 s, because the fence waited for its timeout on a leader
that had lost its quorum. It now fails when the leader notices, after 1.2 s, and the restart takes 1.5 s (three runs, load 270).
