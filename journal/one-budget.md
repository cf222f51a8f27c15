# One budget for each patient across concurrent studies

A model wrote this argument, the code and the tests. No person has reviewed them.

## Problem

A second study needed a second cluster, and so gave every patient a second budget: epsilon 12.1 instead of 8. In one cluster, the
studies of a site run in several processes. The design of 0.3.1 has one writer. It keeps a round's charges in memory until a public
release time, and then replaces the whole record. With two writers, each loses the other's charges, both plan against the same
remainder, and a lock around a round would show each study when the other's passes end.

## Claim

[differential-privacy.md](differential-privacy.md) defines the neighbours and proves its steps 1 to 8 for one study. Let the cluster, all
studies' operators and all other sites cooperate, and let them create, schedule, pause and delete studies at will. In `differential` mode:

- **A.** Everything that the site sends in all studies together is mu-GDP for each patient, for the kit's mu.
- **B.** Each patient's costs in one study sum to at most that study's limit. So that study's mechanisms are mu_s-GDP, given the other
  studies' outputs as side information. It is no guarantee against someone who sees those outputs too: that is A.

The conditions are those of docs/privacy.md, and that the machine is fast enough for every study to meet its release times (step 7).

## Results used

- **F**, the filter for fully adaptive Gaussian mechanisms (Smith and Thakurta, arXiv 2210.17520), with a separate cost for each
  patient (Feldman and Zrnic, arXiv 2008.11193, for Rényi DP; Koskela, Tobaben and Honkela, arXiv 2209.15596, for GDP).
- Haney et al. (arXiv 2309.05901) show that every filter for non-interactive mechanisms, in f-DP too, holds for concurrently interleaved
  interactive ones. The argument does not need it, because step 1 reduces the site to one sequence of non-interactive sums. It agrees
  with the conclusion: interleaving costs nothing by itself.

I opened the abstracts, not the proofs.

## Argument

Paths are under crates/client/src/privacy/budgets.

1. **One sequence.** A study's work is a series of *holds*: a reservation, noisy sums, a release. Order all holds of all studies by their
   releases. The sums of a hold depend on the cluster's answers, on the record at its reservation, on the other reservations at that
   time, and on its own earlier sums. Each of those is a function of earlier releases and of public times (step 5). No hold reads what
   another has held. So the site's outputs have the distribution of one adaptive sequence of Gaussian sums, and F applies if each
   patient's costs sum to at most the budget and no patient affects another's cost. A hold that a crash ends is not in the sequence.
   That requires the crash to be independent of the hold's noisy results, which set the release time: see [the review](#review).
2. **The sum** (`reservation.rs`, `account.rs`). For every patient p, in integers:
   `spent(p) + the sum of the open studies' reserved(p) <= budget`. A reservation is computed under the lock, and is at most what that
   inequality leaves. A plan never exceeds the unused part of it, and a first step uses at most a third, since it may be tripled. A
   release moves at most the reservation into `spent` under the lock. So **a release cannot fail for lack of budget**, and needs no
   decision that could depend on a patient. A reservation is void once its process has ended, which the operating system's lock shows;
   its held charges have ended with it.
3. **No patient affects another.** `reserved(p)` and p's cost are functions of p's own spending, the schedule and the order of public
   events. A reservation takes no cohort: it covers the patients of the record, and has one amount for all others. Listing p or not makes no difference to
   anyone else, and p's amount is the same either way while p has spent nothing.
4. **The limit** (B). A cost is at most a share of `min(budget - spent(p), limit - spent_in_study(p))`. The study's spending is in the
   record, under its name, so it outlasts restarts, packages, and a deletion and new creation of the study.
5. **Times.** A study writes shared files at three times only: when it opens, when its round begins (with the witness, which the cluster
   sees anyway) and at its release time. (An overrun, or an exception that ends the script, moves the release; docs/privacy.md excludes both.) In between it takes no lock, except once in a site's life to create the key. It plans from its
   snapshot, so another study's release during its passes changes nothing. The lock is never held during a pass or a request. The
   upload's plan divides the uplink by the number of open studies at the round's download. So neither a cost, a reported epsilon, a release
   time nor a request of one study depends on how far another's passes have got.
6. **Crashes, restores and rollbacks** (`record.rs`, `local.rs`). All studies share one record and one *head*, a count with a random id, and
   the cluster keeps one head for the site. It accepts a higher count or the same head. The rules:
   - A process replaces the head only if it has itself seen the cluster accept that head, and raises the count by one.
   - Otherwise it writes its charges under the old head with the mark `has_uncounted_charges`. Whoever next has that head accepted
     replaces it. So a release needs no request, and no process waits for another.
   - A result is sent only after the cluster has accepted a head that was created with or after its charge, from a record that still
     has the study's charges.
   - A refused offer is repeated if the record has a later head by then. Otherwise the record is old, and the study stops.

   Hence a record whose head is accepted contains every charge whose result has left. By induction: a new head is created only from the
   accepted one, and of two copies' successors the cluster takes only the first. A rollback to an earlier state under the same head loses
   only uncounted charges, whose results have not left. A rollback of the whole directory stops **every** study, also one that has not
   charged since the snapshot. A restore lowers the cluster's count and not the record's, and the head beside the key covers both at once. Restoring or
   deleting one study changes neither. A file that is lost under a running process is written again from its memory, and the cluster
   refuses that if it lacks another study's witnessed charge.
7. **Shared processors are not covered.** moefed does not schedule CPUs or GPUs. Study A's passes slow B's. That shows only if B's passes then
   overrun their release time, or if a pass reaches `patient_timeout_seconds` or runs out of memory. In the last two cases one patient of A can
   decide whether a patient of B is in a sum, which exceeds the sensitivity. A's passes can also slow B's *upload*, which the cluster can time.
   **It is the hospital's obligation** to give each study its own cores and device, or enough slack for the slowest case. The lock's hold
   time grows with the record, by about a millisecond for 10,000 patients (an estimate), as a single study's write already did.
8. **Exclusions** (`site_commands.rs`). An excluded patient's cost is 0 in every later plan, so the records are not loaded. The head and all public
   bounds stay the same, and nothing is sent. To the cluster this is a cohort that lacks the patient in later rounds, which the neighbours
   allow. Each plan reads the exclusions anew, because consent is worth more than step 5's purity: if the hospital runs the command during
   a round's first passes, their duration decides whether the round's second charge has the patient. Like a lowered epsilon, that is an act
   which the cluster cannot time. Since the cluster has no trace of an exclusion, it cannot detect the restore of a record from just before one,
   unless a charge has followed.

## The reported epsilon

It must not depend on the patients. "A patient who was in every charge" is no longer the worst: one who missed a limited study's first
rounds can spend half of a whole budget elsewhere, and the limit afterwards. The site reports the lower of two bounds:

- The sum over the studies of what a patient in all of that study's charges, and no others, would spend. It is exact for one study.
- The spending of a patient who is in every charge and has no cap. Let m be that patient's remainder and r a real one's. A hold planned at S
  costs at most f r(S) and f m(S). If r/m has not fallen since S, it does not fall at the release, so r >= m throughout. A constant cost
  keeps that too. A raise of the kit's epsilon counts as spent in this bound.

The budget is enforced for each patient, and does not rely on either.

## Options

| Option | Why not |
|---|---|
| A lock from the plan to the release | A study's round waits for another's passes, and shows their duration |
| Plan optimistically, and discard a release that overspends | The test depends on the patients. A public version exists, but the discarded noisy census has already set the release time |
| Reserve at the plan, for the cohort | A round's second plan follows its first passes. Their duration would change all of another study's weights |
| A record and a chain for each study | A rollback of the directory refunds a stopped study's charges to a running one, whose own chain is intact |
| Fixed slices of the budget | Wastes the budget of patients who are in one study only, and a new study would need a slice taken from a running one |
| Let a study that is alone reserve everything | A paused study would block every other |
| Let each process raise the count after its own witness | Two studies on a copied disk raise it twice, and overtake the original |
| Have the head witnessed before each write | A release would need the network, and an exception's release would send a request at a time that depends on the passes |

With n open studies, each reserves 1/(n + 1) of the remainder and at most half of what is free, or its next step's and evaluation's cost if that
is more. A default first step costs 5/84 and a later one at most 1/45, so the reservation rarely changes a cost. It lowers a first step from the
fifth open study on, and for the third if each opened only after the previous one had reserved. No round spends more than half a budget unannounced.

**What concurrency costs.** Each step spends a share of what is left, and the other study lowers that. So the weights of patients who are in two default
campaigns fall to 0.71 by their end, and each campaign gets 3/8 of the budget, where two in a row get 1/2 and 1/4.

## Earlier releases

The record keeps format 1 until it has a named study or an exclusion. Release 0.3.1 refuses format 2, as it must. A running 0.3.1 takes
none of the new locks, so the first write of format 2 is refused while one has the state directory open.

## Checks

| Check | Result |
|---|---|
| Two concurrent default campaigns, against the PLD accountant of dp-accounting 0.7.0 | Epsilon 6.7805, and the site reports that to 1e-4. With a limit of 3 on one: 5.7266, reported as less than 5.9 |
| Three simulated processes that spend as fast as they can, under crashes, pauses, power losses and rollbacks (12 seeds) | No budget, limit or reported epsilon is exceeded, and some patient spends 99.9% |
| Two PyTorch sites in two studies, with kills of sites and of a node, and an exclusion | Passes |

The second first failed, because the simulated disk's locks have no directory entry, so no study saw another's reservation. The release's last check refused the overspending.

## Review

A second model reviewed the argument and the code, and ran 60 random histories of four processes with kills and rollbacks against its own accountant.

| Finding | Outcome |
|---|---|
| A refund, to epsilon 9.32. Study A holds a charge under head N, B sends under N + 1, the record is rolled back and the cluster restored. A creates its own N + 1, and the file beside the key compared only counts | Fixed: that file has the whole head once the record is shared |
| Whoever can end a hold after seeing that no upload has begun learns about the uncharged census, from which the release time follows. Through the agent, the operator could do that by withdrawing a signature | Fixed in the agent: no change by the cluster stops a program during a hold. A supervisor of the hospital's own must not react to the cluster either |
| `site exclude` took a trailing blank for a part of the identifier | Fixed: both forms are excluded |

## The uplink

Each study plans its upload for 1/n of the link, where n counts the site's open studies after its download. Three simulated studies with the same
deadline each sent 3 MB over one link of 2 Mbps:

| Planned rate | Planned link time | Result |
|---|---|---|
| The measured one | 12.7 s | Late |
| The measured one, divided by n | 38 s, and 105 to 114 s from the third round on | On time, but 90 s early: coinciding uploads measure a third, which was divided again |
| The highest since the study was last alone, divided by n, and at most the measured one | 38 s | On time |

A study that opens after another has planned its round can make that one round late. Studies of unequal size reserve more time than they need.

## Three studies in the simulation

`--studies` ran seeds 0 to 699 on a build shortly before 6d3b7e2e, and 700 to 999 on that commit. They reached all 27 faults, and no safety check failed.

| Seeds | Finding | State |
|---|---|---|
| 5 of the first 60 | A cluster with full disks refuses a new study | Correct. The simulated operator repeats the command |
| 4 of the first 60 | An interrupted import keeps its stripes on a lost or drained node | The simulated operator deletes that study |
| 189 | Three seconds after a full disk, a study's share was still too small to retain its last round, so the final audit failed | That release is documented. This mode accepts it in seeds that fill disks; the checker still recomputes the version |
| 778 | A node was destroyed while its disk was full, and a new study was refused for lack of space from then on | Unavailable nodes are no longer checked. A ledger test covers it. The seed passes at 1e2540e4, where its schedule may differ |
| 910 | With two nodes' links broken, one study's first acknowledgement took 5.0 s, against a limit of 5 | Open |

A study's p99 overhead on the simulation's clock, where CPUs take no time: five nodes, 12 sites in each study, the same deadlines, 144 samples a cell.
Sites' downlinks are unlimited, so all downloads reach the nodes at once.

    cargo test --workspace --test study_overhead -- --ignored --nocapture

| A node's link, in sites' uplinks | Alone | Beside two others | Ratio |
|---|---|---|---|
| 500, as 10 Gbps to 20 Mbps | 0.172 s | 0.172 s | 1.00 |
| 100 | 0.170 s | 0.182 s | 1.07 |
| 50 | 0.184 s | 0.188 s | 1.02 |
| 25 | 0.205 s | 0.279 s | **1.36** |

The last row misses the target of 1.2. There the three simultaneous downloads need 0.23 s of each node's link (calculated).
