# Deterministic simulation

## Problem

The failures that matter need several rare events within milliseconds, such as a membership change, a crash of all nodes
and one damaged disk. Real processes reach a few hundred faults an hour and cannot replay any. docs/testing.md describes what
was built; this file records the choices and the findings.

## Choices

- **Our own simulator instead of turmoil.** turmoil has no fsync errors and simulates TCP, which would put hyper and TLS in
  every run. The platform interfaces sit at whole requests and files, so simulating them is about 1,000 lines. The price is
  that TLS and HTTP/2 are tested on real sockets only.
- **tokio's scheduler, seeded.** tokio's `watch` channel wakes its receivers in a random order, which only
  `Builder::rng_seed` fixes, and that needs `--cfg tokio_unstable`. A scheduler of our own would not have helped, because the
  order also leaks into every `FuturesUnordered`. The flag is in `.cargo/config.toml`.
- **A random subset of faults per seed.** With all of them at once a cluster is mostly down and reaches few states.
- **P1 is checked on the disks.** Repair and the sites' spools hide a premature acknowledgement from every client. The first
  check counted a chunk's durable copies when its site got the receipt, and missed a planted bug in replica moves. It now runs
  at every ledger entry, against the current replica set.
- **Speed.** A seed took about 240 ms of CPU time on a busy machine, with a flat profile. Turning off openraft's state
  validation (14% of the profile), mimalloc (glibc's allocator was 12%) and 200 ms heartbeats in two thirds of the seeds brought
  that to 165 ms; the three were not timed separately. 16 threads on a quiet machine run 100 seeds a second or more. The fixed
  seeds of `cargo test` keep openraft's validation.

## The runs

The first runs, about 11,400 seeds, failed 43 times and led to fixes 1 to 4. Then seeds 10,000 to 124,999 ran in batches of 5,000, each on
the latest binary, from commit 9f8f127 to 1e2f45f: **115,000 seeds, 400 simulated hours, 5 failures.** Three were fixes 5 to 7,
and two were errors of the test. A separate run on 16 other machines, with a binary from after fix 5, had no failure in 104,000 seeds. One machine was too slow to report, and its 6,500 seeds were run elsewhere.
After fix 7, 5,000 more seeds passed at commit ece6b25.

The 115,000 seeds held 478,000 power losses, 244,000 crashes aimed at a protocol step, 65,000 stops after an fsync error,
232,000 damaged or destroyed disks, 125,000 membership changes and 61,000 reverts. They recomputed 687,000 versions and checked
1.8 million receipts.

**No seed lost, doubled or mis-merged a submission, or broke P1, P4 or P6.** The findings were lost availability and errors in
place of answers.

| | Finding | Frequency | Fix |
|---|---|---|---|
| 1 | With five nodes of which one had failed, the ledger desired that one as a voter. The group never finished changing, and healthy nodes stayed unready. | 1 in 100 | 13f4101 |
| 2 | Removed nodes that still ran answered probes but served nothing. Every request began with them, so a site with a short timeout never got through. | 1 in 300 | b620c02 |
| 3 | The audit of a revert to version 0 failed once that version was released. | 1 in 2,400 | 0e32d37 |
| 4 | **Permanent loss of quorum.** After a crash of all nodes with one disk damaged, the recovery floor was an entry that only a non-voter held, so nobody could campaign. The operator's resume did nothing. | 1 in 1,300 | 9f8f127 |
| 5 | A request rotated among four removed nodes and never rechecked the healthy ones that it had once found unreachable. | once | afc782e |
| 6 | Stale refusals during a close used up a site's limit of `unknown_base` refusals, and it got an error instead of a verdict. | once | 1e2f45f |
| 7 | **Permanent loss of quorum.** A node was promoted within milliseconds of its first acknowledgement and crashed before recording that its ledger was complete. Another voter was destroyed, so the resume was refused. | once | ece6b25 |

Findings 4 and 7 had passed the model check and the consensus crate's own fault tests. Fixes 1, 2 and 6 have unit tests. Fixes
5 and 7 were first verified only by replaying their seeds; their [directed tests](#directed-tests) came later.

## Corrections to the test

- The operator resumed the rounds once, and a pause that was still in transit arrived later. It now checks again.
- With fewer than three nodes in service a draining voter has no successor, so readiness is not required then.
- A node was destroyed while another voter had never received the ledger since the cluster's creation. That leaves one of
  three voters with data, and refusing to resume is right. Destruction then waited until all nodes had been ready once (9144781);
  that guard has since been removed.
- Two actions in one instant started the same spare twice (c9169d8).

## Can it fail?

Twelve bugs were planted behind a switch (commit d207fb0), and each ran against 400 seeds. journal/planted-bugs.md has the
larger set that replaced them.

| Planted bug | Seeds that fail | Mainly as |
|---|---|---|
| Store acknowledges before fsync | 400 | P1 |
| Store skips the directory fsync | 400 | P1 |
| Site downloads what it holds | 312 | P6 |
| No duplicate check | 88 | P2 |
| Raft log acknowledges before fsync | 88 | Progress |
| Old bases survive a revert | 82 | P5 |
| One replica counts as a majority | 78 | P1 |
| A straggler is not subtracted | 57 | P3 |
| Version read without a barrier | 13 | P4 |
| A restarted voter trusts its disk | 5 | P4, progress |
| Move completes before its copy | 0, then 1 with the new P1 check | P1 |
| Commit without the epoch check | 0 | Only a ledger unit test catches it |

Races between a move and a commit are the weak spot. A chunk is nearly always on all three replicas, so one bad move still
leaves a majority. Pausing a node between its durability check and its proposal was added for this, and did not expose the
missing epoch check in 400 seeds.

## Review of the corrections

A model that wrote neither the test nor the product reviewed two corrections by reading the code. It ran no seeds.

**Destruction waits for the first readiness (9144781): the test was wrong, but it had found an undocumented limit.** A voter
that never received the ledger cannot be told from a wiped one, so destroying a second of three exceeds the fault model. However,
`cluster init` succeeds on a majority, so an operator can lose one disk of a cluster that acknowledges submissions and need a
restore. The guard was also wider than its cause: it waited for every node, non-voters too, and
for their stripes, so no seed destroyed a node before then. An equally strict guard would skip only a destruction that leaves no
majority of voters with the ledger.

**No readiness with fewer than three nodes in service (ccd2d3d): the test was wrong, and the replacement is weaker than
necessary.** `plan_step` changes the voters only when every new one has caught up. If a new one is destroyed, the draining voter
and any other new voter never reach their desired roles and stay unready. docs/guarantees.md now says so. But the exemption also
covers three nodes with one destroyed and none draining, where both survivors must become ready and the original test required
it. Acknowledgement and publication are still checked there; a survivor that never finishes its repair would pass. No such
defect is known. An equally strict check would exempt only runs with a draining voter, and still require
`is_reconciled` of every survivor.

The second stricter variant is now implemented, and 10,000 seeds pass with it. Instead of narrowing the first guard, we
removed its cause: the creation now waits until every initial voter has stored the ledger, and a seed may destroy a node as soon
as `create_cluster` has returned. The creation already required every voter to answer, so this asks nothing new of an operator.
Seeds 200,000 to 204,999 pass without the guard.

## Directed tests

Each test was run with its fix taken out.

| Fix | Test | Without the fix |
|---|---|---|
| 5 | `request_returns_to_a_node_that_was_unreachable_while_all_others_answer_but_serve_nothing` | times out |
| 7 | `a_voter_counts_toward_resuming_from_the_moment_of_its_promotion` | 32 of 60 seeds fail |
| 8: a node reports a complete ledger only once the mark is durable | the same | 4 of 60 seeds fail |
| 9: the creation waits for every voter | `every_voter_counts_toward_resuming_from_the_moment_of_the_creation` | 20 of 20 seeds fail |

**The test for fix 7 showed that the fix was incomplete.** The node reported the mark from memory, before its flush, so with a
slow disk the leader could still promote it and a power loss could still erase the mark. No random seed had reached that.

The first version of this test kept the demoted voter stopped as well. Two seeds then lost the last membership entry in the power
loss and were back in the joint configuration, where two missing voters rightly block a resume. The test now restarts every node
except the destroyed one.
