# Restarting a process without a poll

A model wrote and tested this. It extends [returning voters](returning-voters.md).

## The problem

A restarted voter could not tell its disk from an older image, so beside a dead voter it waited for an operator. With release 0.3.1 that
happened in five of seven cases with intact disks, and most of them were restarts of a process on a machine that kept running.

## Options

| Option | Result |
|---|---|
| Resume on a majority after a grace period | Rejected: it gives up the promise about old disks |
| A marker of a clean exit, or the boot id, on the disk | An image contains it. Unsafe if a directory is restored without a reboot |
| Bounds in memory, and a floor at them | Not built. A disk below them could also resume, but a stale record would then accept every later image |
| **The exact ballot and end of the log in `/dev/shm`** | Chosen. Any other disk takes the fence or the poll, as before |
| Peers as witnesses of each other's progress | Not built. They can contradict a disk, but never confirm one |

The record has two states while a frame is written, because a kill often lands in the fsync. It is keyed by cluster and address, not by
directory or incarnation, so that whatever runs as this node on this machine replaces it. The peers get the first 0.3 s, which protects
a healthy cluster from a stale record unless its fence takes longer.

## Model checks

`crates/consensus/tests/recovery_model`, with two ballots and atomic polls.

| Nodes | Restarts | Damaged at once | States |
|---|---|---|---|
| 3 voters | 2 | 1 | 40,287 |
| 4 voters | 2 | 2 | 547,428 |
| Replacing one of 3 | 1 | 1 | 1,472,969 |
| 3 voters, with interleaved polls | 2 | 1 | 483,978 |
| 3 voters, two entries | 3 | 1 | 977,270 |
| 5 voters | 2 | 2 | 290,054 |
| Replacing one of 3 | 2 | 1 | 12,798,934 |
| Removing one of 4 | 2 | 1 | 8,880,422 |

The same searches check the read barrier: no quorum of running nodes confirms a ballot once a higher one has won. If a node that is
recovering may confirm, four steps give a stale read.

| Rule removed | Steps to a lost entry |
|---|---|
| Compare the log | 7 |
| Compare the ballot | 7 |
| No record below the floor | 9 |
| Every process replaces the record | 9 |

The last rule cannot be enforced for a process on another machine, or of release 0.3.1. The loss then needs an image from the very end of
the recorded process, no reboot since, and no fence within 0.3 s. docs/consensus.md states this limit.

In the deterministic simulation a crash keeps the record, a power loss removes it, and a rollback or a wipe leaves it alone.

## Results

| Case, with processes killed on one machine | 0.3.1 | Now |
|---|---|---|
| 3 voters, one dead, one restarts; the same after the dead one has failed | Operator | 0.5 s; 0.4 s |
| 5 voters, one dead, one restarts | Under 0.1 s | 0.2 s |
| 5 voters, one dead, two restart; two dead, one restarts | Operator | 0.5 s; 0.6 s |
| All five are killed, and four return | Operator | 0.6 s |
| All five return | 0.6 s | 0.8 s |

These are single runs at load 107; those of 0.3.1 are from an earlier study. A real power loss removes the records, so one from which a voter
does not return still needs the operator. So does a reboot beside a dead node among three. No evidence on the survivors can decide those cases.
