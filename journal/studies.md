# Several studies on one cluster

A model designed, wrote and tested this, and other models ran the checks that are marked so. No person has reviewed it. All
workloads are synthetic. [one-budget.md](one-budget.md) has the sites' side.

## Problem

In 0.3.1 a cluster is one study. A second study needs a second cluster, which gives every patient a second privacy budget, or
the [flow that empties every node](next-study.md). The goal is studies that run at once, each with its own model, members, rounds
and versions, where no study can read, change or delay another, and where one study alone costs what it did.

## The ledger

| Option | Cost | Result |
|---|---|---|
| Split `Ledger` into a cluster and a `Study` type | About 4,000 edited lines at 148 call sites (an estimate), and a migration of every stored ledger | Not built |
| A Raft group for each study | An election, a log and a membership for each. The accounts, the disks and a site's charges would need transactions across groups | Not built |
| A named study is a nested `Ledger` | 1,428 added and 176 removed lines, with tests (27e7c8ed) | Chosen |

A nested ledger has the accounts and the nodes as read-only values, and no reference to its parent. So a study's rules cannot reach
another study, and need no review for that. The default study is the outer ledger, and its stored bytes did not change: the recorded
logs of every release replay. The price is that the default study cannot be deleted.

The index takes the upper 11 bits of a blob key's stripe. It is never used again, because a node that was down may still have a deleted
study's blobs. So a cluster can create 2,047 studies between two restores. It has at most 32 at a time.

## The server

Each node builds its study stack (rounds, sums, holds, delay clock, chunk lists, controller steps) once for each study, over the
shared store, log and listener. A handler gets one study's context, so no handler changed. One dispatcher checks the membership
before it routes, and answers a non-member as it answers for an unknown name.

| Question | Chosen | Rejected |
|---|---|---|
| How a request names its study | The path, `/v1/studies/NAME/...` | A header. A 0.3.1 node would ignore it and apply the request to the default study |
| How ids differ between studies | The manifest's `cluster_id` is `CLUSTER/NAME/ROOT`, so every id that hashes it differs, also after a name is used again | A new manifest field, which changes the hash of the default study's manifests |
| Requests in flight during a deletion | They keep reading the study's last state, marked as deleted, and fail with `not_found` | A fallible read at every call site |
| Disk space | Half is divided equally and half by model size. A finished study claims only what it uses | One pool, in which a study that pins every version stops all others. Equal shares, which refuse a large model beside small ones |
| Upload and sum memory | A share for each study | One queue, in which an overloaded study's sites are ahead of all others |
| Repair and scrub rates | One limit for the node | One for each study, which was the first version: it multiplied the configured rate |

## Measurements

    python experiments/concurrent-studies/run.py --binary target/debug/moefed --sites 20 default alone beside

Five nodes, 20 sites in each study, 64 experts of 100 KB, four rounds of 8 s. The build is the optimized dev profile. The machine was shared, with
a load average of 75 to 250, so only the CPU times can be compared closely. Each cell lists alternating runs. No run had a
violation or a late site.

| Scenario | Overhead p50, s | p99, s | Nodes' CPU, s |
|---|---|---|---|
| `default` | 0.41, 0.36, 0.35 | 0.78, 0.54, 0.78 | 17.8, 18.7, 18.8 |
| `alone`, in a named study | 0.37, 0.40, 0.40 | 0.60, 0.64, 0.75 | 19.1, 20.0, 20.5 |
| `beside` two others | 0.40, 1.30, 0.78 | 0.89, 2.07, 1.30 | 39.8, 36.8, 39.2 |
| `idle`, beside 30 without sites | 0.57 | 0.87 | 41.2 |
| `faults`, with two nodes killed | 1.05 | 2.12 | 43.4 |

**The target of a p99 within 1.2 times that of a study alone is missed here: 1.5, 3.2 and 1.7.** All three studies have the same
deadlines, and the machine had no idle core for their sites and nodes. On the simulation's clock, where CPUs take no time, the ratio is
[1.00 to 1.07, and 1.36 once the nodes' links are full](one-budget.md#three-studies-in-the-simulation). No quiet machine has run this.

An idle study costs about 0.7 CPU seconds in a run, or 0.4% of a core on each node. The floor for three studies is one node's fixed
cost plus three times a study's work. They took twice the CPU time of one.

| `default` | Overhead p50, s | p99, s | Nodes' CPU, s |
|---|---|---|---|
| Before studies (349cfd86) | 0.33, 0.53, 0.59 | 0.49, 0.81, 1.72 | 16.7, 17.8, 17.7 |
| After (shortly before 60d83106, with all other changes until then) | 0.32, 0.55, 0.61 | 0.62, 1.48, 1.39 | 19.2, 17.8, 20.7 |

The medians of the overhead are equal within the noise. The CPU time is 0 to 17% higher, and the cause is not known: functions
with a study in their name have 0.2% of a profile's samples, which omits what they call. 565a8f95 was not measured.

Another model ran three studies under the 26 faults of `tests/promises` twice, a rolling upgrade from 0.3.1 and a node's replacement,
without a violation.

## What was wrong at first

- The status merged equal problems of different studies into one line that named none of them.
- Public paths under a study's prefix told a non-member whether the name exists.
- An importing study blocked the removal of a node without a message. The removal is now refused at once.
- A study that had lost chunks could not finish, and so could not be deleted, and kept the nodes from being ready. A paused study
  can now be deleted without a backup.
- A site that stayed open while its study was deleted and created again could report metrics to the new one, because only a
  manifest named the study's id. Every write of a site now has the header `moefed-study-id`, which the dispatcher checks.
- A node that was destroyed with a full disk prevented every creation. Only available nodes are now checked.
- The overload filter and the API probe saw only the default study's requests.
- A named study seemed 0.55 s slower in each round than the default one. The simulator classified requests by their whole path.

## Limits

- Cores, disk bandwidth, links and the Raft log are not divided. A study that saturates them slows the others. That counts as the
  cluster's delay, so their rounds are extended and their sites are not late, but their load plans may then limit bytes.
- The archive and the packages are outside the storage account, as before, so they are outside the shares too.
- The store has one revision, so every write makes each idle study scan its blobs again. Each study also has its own heartbeats.
- The first scrub pass and the repair of a last copy are not rate-limited, so they run for all studies at once.
- The default study has no study operators, and its `replace_node_after` applies to all studies.
- A restored study gets the members of its backup. Later changes are not repeated.
- A duplicate of a creation that arrives after the study's deletion leaves an importing study, which an operator must delete.
