# The independent check

Its author wrote none of the product and worked from the design and `docs/`. The only Rust read was
`crates/server/src/admission.rs`, for the review below. [tests/promises](../tests/promises/README.md) lists the promises, and
those that it does not cover.

## Design

| Problem | Choice | Rejected |
|---|---|---|
| A killed submit can count under an id that its site never saw | Token counts are unique for each site, and identify the input in a round's record | Taking deltas from `audit --export`, which trusts the cluster |
| Retention releases versions before they can be exported | Recompute every version from version 0 and the sites' own deltas, and compare each download | Unlimited retention, which would leave release untested |
| A verdict depends on when it was given | Bound the open round by the linearizable reads before and after the command | The nodes' timestamps |
| Partitions without privileges | A relay at each `peer_address` that identifies the connecting process | Network namespaces |

## Runs

All used one release binary, built at 08:48 UTC on 2027-01-06, on a shared 32-core machine at load averages of 150 to 250.
The check grew between the rows.

| Seeds | Fault phase, sites | Versions | Faults | Result |
|---|---|---|---|---|
| 1, 2 | One cycle, 16 | 75 | 34 | Finding 2 |
| 3 | One cycle, 16 | | 4 | Invalid: see the SIGHUP below |
| 3, 4, 5, 6 | 150 s, 12 | 230 | 139 | No violation |
| 7, 8 | One cycle, 10 | 76 | 36 | No violation |
| 12, 13 | 300 s, 10 | 209 | 110 | No violation |
| 11, 14 | 300 s, 10 | | 54 | Stalled: the relay's defect below, and finding 1 |
| 11, 14 | 300 s, 10; new relay | 262 | 122 | No violation |
| 15 | One cycle, 10; new relay | 45 | 18 | No violation |

No run lost, doubled or mismerged a submission, went back a version, or showed one site another's data.

Each of the 17 checks fails on a planted defect, in 39 test cases. As an end-to-end control, all five disks were rolled back
together, which is outside the fault model: 8 checks failed, among them lost submissions, wrong weights and older versions.

## Findings

1. **`moefed status` can report a total outage of a working cluster.** It prints one node's view, even if that node is cut off
   from its peers. With node-0 killed and node-1 cut off, 16 of 16 calls showed version 4, no leader and no ready node, while
   node-3 published versions 5 to 45. With only node-0 cut off, 4 of 4 calls were right. Commit cc5bc23 fixed it.
2. **`moefed receipts SITE` omits a `duplicate` refusal given after its base became stale**: 43 of 57 duplicates in seeds 1 and 2.
   The ledger derives that verdict instead of storing it ([ledger-state.md](ledger-state.md)), and the site is still told.
   `docs/api.md` now says so, and `check_permanent_records` exempts that case alone.

## Defects of the check itself

- The first relay read `/proc/net/tcp` for each connection, in the process that also runs the sites. During a partition it
  delayed or blocked healthy links too: 8 of 8 reads on connected nodes timed out. That looked like a ledger that cannot keep
  a leader beside one isolated node. With a netlink query in a separate process, 373 of 373 reads on connected nodes succeeded,
  and 0 of 75 on the isolated one. The same seeds then passed with the same durations and timeouts. The earlier runs thus had
  wider partitions than intended.
- In the first run of seed 3, a paused node died of SIGHUP when the shell that had started the run exited. A paused `sleep`
  did the same. Keep that shell alive.

## Review of a changed test

Commit 5b11778 lowered a bound in `one_account_cannot_exhaust_a_budget_and_all_accounts_cannot_exceed_it` from 30 accounts to
25. The test is deterministic, and the documented rule gives memory to exactly 28 accounts after the flooding one. So 30 was wrong,
and 25 was weaker than it could be: it passed when the share was computed from one chunk more than is free. The test now asserts
the count of every account, and fails on that defect. These variants were run on `ByteBudget` compiled alone, with stubs for its
imports.

## Review of the corrections

A model that wrote neither the check nor the product reviewed three corrections by reading the code. It ran no seeds.

**The exemption in `check_permanent_records`: acceptable, as a documented limit.** The design promises that a site gets the same
receipt again, not that the operator's list holds every refusal. The refusal is derived from the permanent original, and
`check_verdicts` and `check_receipt_stability` still cover it. The omission is real, though, and the documentation changed after
the failure. The exemption is slightly wider than the limit, because `can_base_be_stale` uses an upper bound of the open round.
No planted defect omits only a duplicate with a current base. The list has a second omission, which the check exempts since finding 5:
`duplicate` and `stale_base` are not recorded once the site's history for a base holds 16 refusals. docs/guarantees.md now states both.

**The relay (968f06b): the test was wrong, and the replacement is as strict on the intended partitions.** The old relay blocked
healthy links, so it demanded progress without a connected majority. The commit changes no seed, duration or progress timeout. One
case is lost: during a partition, a connection that closes before its source is identified is now dropped, where the old relay
could deliver its bytes late.

**The source of the status (968f06b): the test was right, and the change hid a product defect.** `moefed status` reported an outage
of a working cluster (finding 1), and reading the leader's `/v1/status` bypassed that. Commit cc5bc23 has since fixed the client,
with the regression test `status_shows_the_majority_when_the_first_node_asked_is_cut_off`. The check now runs `moefed status` again.

## The repeat on the final code

Seeds 1, 2, 11 and 14 ran for 120 s on commit 5f8c8d0, and **seed 1 failed `check_incremental_downloads`**: a sync took 22,484
bytes for 22,072 bytes of changes. An earlier sync of that site had been killed, which can leave a partial file in the cache. The
client offered such a file as its held stripe without reading it, and then had to download the stripe again; the sizes fit that
cause, but the file was not kept. It now verifies a file of an earlier process first, with the test
`damaged_file_of_an_earlier_process_is_not_offered_as_the_held_stripe`. The check was not changed.

On commit c8005de, seeds 1, 2 and 3 for 120 s and seeds 11 and 14 for 300 s had no violation in 448 versions. Runs on real
processes do not replay exactly, so it is the new test, not this pass, that shows the fix.

## Slow nodes, large submissions, early publication and cluster creation

The documents gained these four promises after commit 120ccdc. The extension was again written without reading Rust sources.

| Problem | Choice | Rejected |
|---|---|---|
| 64 MiB of deltas would take 8,192 of the small model's stripes | A second cluster with a large model, which runs at the same time | One model for both, which would slow every sync of the other faults |
| On tmpfs, 45 MB of spool were written before the first chunk was sent | Restrict the command to one core, and kill it on the size of its spool or on the bytes relayed. In seed 102, 10 of 23 first kills hit a partial spool with chunks sent | Timers alone |
| A killed command does not print its id | Count the ids in the site's receipts for each base: an abandoned id is listed once it is refused | Parsing the state directory, whose formats are undocumented |
| The reactions to a slow node have no deadline | Submit until each has been seen once, up to the progress timeout | A bound on the time or on the number of submissions |

With a release binary of 121fc31 on four cores of a shared machine, `pytest tests/promises` went from 86 s to 114 s (one run each).

**Finding 3: a large `lossless` submission loses its id if the site syncs before it resumes.** On 121fc31, seed 102 failed
`check_resumed_ids` twice. The submit was killed while its spool was filled, the site synced the next version, and the same command
then uploaded everything under a new id; the old id was listed as a `duplicate`. The deltas counted once and in full. With no sync
in between, with a complete spool, or with `raw`, the id was kept. The second upload had the size of an encoding without the base
(54.1 MB against 51.2 MB), so the likely cause is that the sync replaced the base that the chunks were encoded against.

Commit d0d9f78 fixed it: the scripted reproduction keeps the id, and seed 102 passes the unchanged `check_resumed_ids`. The case now
runs in every run, as `resume_partial_spool_after_sync`. It failed in 2 of 2 runs on a binary from before the fix. With the debug
binary of d0d9f78 on four cores of a shared machine and `$TMPDIR` on tmpfs, `pytest tests/promises` takes 121 s (one run).

**Finding 4: a command can die of SIGABRT after it has printed its result.** On d0d9f78, seed 102 failed `check_verdicts`: one of
2,457 submits printed the right receipt and then aborted, with nothing on stderr. No data was affected. On a healthy cluster,
0 of 10,499 repeated submits aborted, and 2 of 2,992 did once `strace` delayed `exit_group` by 100 ms. A core file of those shows the
main thread in `_exit`, past the exit handlers, and two runtime workers that abort in AWS-LC's `RAND_bytes` as they begin a TLS
handshake. So `main` returns while workers still run. The first abort left no core file; its symptoms are the same.

Commit 40e239e fixed it: the process exits without the C exit handlers. With the same delay, for 60 s each on the same 12 cores,
9 of 8,808 submits aborted on d0d9f78 and 0 of 9,836 on 0857c86. Two untimed tests keep the fix in place: one reads
the dynamic loader's log to see that a command runs no exit handler, and one that Python closes an open site at exit.

## The runs on 0857c86

Six seeds ran once each for 120 s with a release binary, two at a time, on 12 cores of a shared machine with `$TMPDIR` on tmpfs.
Each cell gives the small cluster's count, then the large one's.

| Seed | Versions | Submit commands | Faults | Result |
|---|---|---|---|---|
| 102 | 61 + 23 | 2,252 + 102 | 34 + 8 | No violation |
| 201 | 63 + 24 | 2,328 + 107 | 32 + 8 | **Failed `check_permanent_records`**: finding 5 |
| 202 | 56 + 26 | 2,061 + 107 | 27 + 7 | No violation |
| 203 | 61 + 22 | 2,319 + 98 | 31 + 7 | No violation |
| 204 | 62 + 25 | 2,396 + 107 | 34 + 7 | No violation |
| 205 | 56 + 23 | 2,249 + 109 | 31 + 7 | No violation |

**Finding 5: the check failed on the documented limit of 16 listed refusals.** In seed 201, `moefed receipts` omitted one `duplicate`
refusal whose base was not stale. Under `limit_rate_and_kill_node`, round 25 was published 6.2 s after it closed, and one site
received 17 distinct `duplicate` refusals for base 24. The list holds the first 16. Every other check passed in that run.

The omission needs no fault: of 20 duplicates for one base on a healthy cluster, the last 4 were not listed, and all 20 got the same
receipt on a retry. `docs/guarantees.md` has stated this limit since f111f6f, before the run. The product was not changed,
and the seed was not run again.

Commit d39a903 exempts an unlisted `duplicate` or `stale_base` refusal once 16 refusals are listed for its site and base; a model that
did not write it found that it cannot hide an accepted, deferred, superseded or expired receipt, but that it also counted later
submissions toward the 16, which the check no longer does. Seed 201's recorded history fails before d39a903, passes with it and with
the stricter check, and fails under both once one of the 16 listed refusals is deleted; only the stricter check fails if the 17th
refusal replaces the first.

The ledger counts a `stale_base` refusal toward the latest version, not its own base. docs/guarantees.md now says so, and the
check follows it. A second reader found that the first draft called a method that did not exist, which its unit test's mock hid. With that fixed, seed 201's
history passes, and fails again when one listed `duplicate` or `stale_base` refusal is deleted.

## Early chunks, capacities and buffer memory

The documents gained these promises after commit 151a29d. The extension (d55a39a) was again written without reading Rust sources.

| Problem | Choice | Rejected |
|---|---|---|
| The CLI neither sends bad early chunks nor stops between the begin and the commit | Copy a published manifest and its chunks through the auditor's API, and send them for another site. A repeated begin shows which were stored | An encoder and BLAKE3 in the check |
| A pending answer has no submission id, and the documents define it only by a Rust function | These submissions never commit; the large cluster covers commits through the CLI | Reading that function |
| `[resources]` applies to every node | Provision, restart some nodes, and provision the default again | Editing `node.toml`, which the documents forbid |
| The documents give no tolerance for stripes in proportion to capacity | 10% and one stripe, with at most one replica of a stripe on a node. In two development runs, every node was within one stripe | Comparing only the order of the counts |

Uploads may always use 16 MiB, so the small cluster's limits of 16 and 256 KiB should affect only its cache. In one run of the large
cluster's round, `/metrics` showed 10, 13 and 49 responses with status 429 on the three nodes with 4 MiB. No check requires a refusal,
because that depends on timing.

**The first draft of `check_early_chunks` failed, and its scenario was wrong.** It expected `expired` for pending submissions whose
base a revert had made stale. They got `stale_base`, as the table in docs/api.md says for a base before a revert, although the sentence
below that table suggested `expired`. They counted in no round. The assertion is unchanged: the base now becomes stale by a close.

**Review of e3e0964, which changed the kill points: needed, and as strict but for one omission.** The old points counted all sent bytes,
so early chunks triggered them too soon. The commit changes no check, limit or timeout. It left `commit` at 30 MB, which 32 MiB of `raw`
early chunks can reach before the spool exists; that point now waits for the spool too. The unchanged check of 151a29d also ran on the
final binary, as seed 307, with no violation.

| First kills of large submissions | No chunk sent | Early chunks only | Partial spool | Complete spool |
|---|---|---|---|---|
| Old kill points, seed 307 | 1 | 20 | 17 | 1 |
| New kill points, seeds 301 to 306 | 11 | 53 | 114 | 65 |

One older gap remained until later (see the last section): `commit` never killed a `bf16` submission, which has 24.5 MB.

## The runs on 737f6c5

Six seeds ran once each for 120 s with a release binary of that commit's product code, three at a time, on 20 cores of a shared machine
with `$TMPDIR` on tmpfs. Each cell gives the small cluster's count, then the large one's.

| Seed | Versions | Submit commands | Faults | Result |
|---|---|---|---|---|
| 301 | 63 + 21 | 2,445 + 94 | 33 + 7 | No violation |
| 302 | 56 + 25 | 2,397 + 114 | 32 + 8 | No violation |
| 303 | 57 + 21 | 2,295 + 96 | 30 + 7 | No violation |
| 304 | 65 + 23 | 2,825 + 103 | 33 + 8 | No violation |
| 305 | 61 + 24 | 2,257 + 112 | 31 + 9 | No violation |
| 306 | 57 + 27 | 2,456 + 126 | 31 + 9 | No violation |

With that binary, `pytest tests/promises` passed its 65 cases, and the rolling upgrade test of docs/operator-guide.md passed from a binary of
151a29d's product code. Each ran once. With a release binary of d72f4a6 on four cores, the pytest form took 129 s (one run), and seed 300 had
no violation in 60 s.

## The runs on 288d04d

Three new seeds ran once each for 120 s with a release binary, all at once, on 12 cores of a shared machine with `$TMPDIR` on tmpfs.

| Seed | Versions | Submit commands | Faults | Result |
|---|---|---|---|---|
| 311 | 60 + 17 | 2,035 + 69 | 28 + 5 | No violation |
| 312 | 63 + 20 | 2,060 + 83 | 33 + 7 | No violation |
| 313 | 62 + 18 | 2,242 + 78 | 31 + 5 | No violation |

A model that wrote neither commit reviewed these two by reading the code.

**288d04d, which halves the upload window on a refusal: no stall, starvation or deadlock.** Three transfers may always run, the new
lock guards span no other lock and no `await`, and each set of transfers resets the limit. It can cost throughput, which the review
did not measure. Every refusal caps the window at half of the bytes then in flight, so refusals during the drain halve it repeatedly,
and one at the start can reduce it to three transfers. Each doubling then takes about 11 windows. The unit test covers only constant
bytes in flight, and no test asserts that a 429 reduces the number of concurrent uploads.

**The `commit` kill point of d55a39a: at least as strict.** It adds a condition to the unchanged threshold, so it excludes only kills
while the spool is empty or nothing has been sent since it appeared. In these runs it killed 11 of 13 submits, all with a complete
spool and over 94% of its bytes sent. The other two had 24.5 MB, which is the `bf16` gap above.

## The `commit` kill point and `bf16`

The gap was wider than noted above. With pytest's seed, the only `commit` case draws `bf16`, so under pytest that point killed nothing. Its
planted defect hid this, because it overwrote the exit status with `killed`.

The point now also fires below 30 MB once the spool is complete, which only adds kills. Two new fixed cases submit `lossless` and `bf16`
inputs until one of each is killed there, and the planted defects start from those real kills. In one pytest run with a release binary of
288d04d, all three cases were killed at the first attempt, after 93 to 100% of their bytes, and there was no violation.

Another model, which did not write that change (5c5c6fb), read it and found it at least as strict. The new predicate holds whenever the old
one did, `checks.py` is unchanged, and the retry loop repeats only a missed kill, while every attempt is still checked.

## The runs on 5d29798

Six new seeds ran once each for 120 s with a release binary, three at a time, on 16 cores of a shared machine with `$TMPDIR` on tmpfs.
Each cell gives the small cluster's count, then the large one's.

| Seed | Versions | Submit commands | Faults | Result |
|---|---|---|---|---|
| 401 | 55 + 20 | 2,093 + 82 | 28 + 6 | No violation |
| 402 | 61 + 20 | 2,188 + 83 | 32 + 7 | No violation |
| 403 | 64 + 20 | 2,085 + 81 | 28 + 6 | No violation |
| 404 | 57 + 22 | 2,219 + 91 | 31 + 6 | No violation |
| 405 | 58 + 22 | 2,154 + 93 | 28 + 6 | No violation |
| 406 | 58 + 22 | 2,107 + 86 | 33 + 6 | No violation |

A model that wrote none of the product compared the promises with the tests, and read the Rust changes since f49f37e. It found no test that
asserts these:

| Promise | What is tested |
|---|---|
| A client that sends `moefed-log-index` gets no answer from an older ledger | An index that does not exist is accepted. Versions are checked, but their reads are linearizable anyway |
| An upload with log index 0 waits only for its begin | Every run sends such uploads, and their memory is bounded. No test holds back the later entries |
| A node is backlogged for 3 s, and its reports of late replicas then count again | The moving average; an overloaded cluster gets each chunk once and names no slow node |
| A slow node is no relay parent; a paused one costs 1.5 s; 2 KiB batches; 2,000 appends a second | Excluded, unreachable and crashed parents, in the consensus crate alone. Every random fault test has too few nodes to relay |
| A loaded node's resident set beyond its sums stays near 445 MB | The control loop, and a shard's capacity after an allocation in its process |

For the ledger relay, `moefed simulate` ran once with 18 nodes, 40 sites and 12 faults of 3 s, which included every action, the leader and all
nodes at once. It found no violation in 480 submissions and 13 versions. The run did not count the relayed appends.

**Finding 6: the simulator's `isolate` also blocks healthy links.** In that run and in a second one, isolating one node that did not lead made
the leader mark all 17 others down, and 30 of 40 submissions were deferred. In the second, a TLS handshake with a healthy node took 3.1 s through
the simulator's TCP relay, and at most 46 ms directly. That relay suspends every peer connection until it has read `/proc/PID/net/tcp` for it,
which resembles the defect of this check's first relay. Neither run had a violation, but such a partition is wider than intended, and its times
do not measure the nodes.

The relays now share one listing. In two alternating pairs on 18 nodes, one isolation caused 4 and 6 down marks before, and 1 after. The first two
promises of the table now have a test (`log_index.rs`), and the consensus crate runs random faults on 16 nodes that relay. The other gaps remain.

## Release 0.2.0

A model that wrote none of the release extended the check from `docs/`. Unlike the earlier authors, it also read the ledger, the archive,
aggregation and parts of the clients, and it fixed what it found.

| Problem | Choice | Rejected |
|---|---|---|
| The merge of a quantized upload depends on its decoded values | Deltas within 0.1% of a level, with a mean magnitude of two steps in any block | A decoder, which would trust the cluster's chunks; a tolerance, which would hide a light contribution |
| A PyTorch site's delta is a sum of rounds that only the site knows | Each record changes its own element, so the published weights name the merged records | Reading the carry store |
| "Within 5 s" depends on the machine's load | Require publications during the fault, and print the time to the first ledger write | A timed assertion |

As a control, a client that keeps its carried progress after an acknowledgement failed three of the new checks on a real cluster.

Each run had 120 s of faults and a debug binary, on 32 cores at load averages of up to 160. Cells give the small, the large and the training cluster.
The first ledger write came 1.3 to 1.9 s after the leader's links were blocked.

| Build | Seed | Versions | Submit commands | PyTorch rounds | Faults | Result |
|---|---|---|---|---|---|---|
| 3120645 | 2701 | 62 + 13 + 52 | 1,377 + 36 + 440 | 86 | 24 + 1 + 27 | No violation |
| 3120645 | 2702 | 61 + 10 + 62 | 1,430 + 28 + 525 | 129 | 24 + 1 + 33 | **Finding 8** |
| 3120645 | 2703 | 65 + 11 + 54 | 1,738 + 32 + 479 | 127 | 24 + 1 + 31 | No violation |
| 8b6ded5 | 2702 | 59 + 12 + 57 | 1,368 + 40 + 423 | 111 | 24 + 2 + 31 | No violation |
| 8b6ded5 | 2704 | 65 + 12 + 54 | 1,516 + 35 + 434 | 113 | 24 + 2 + 34 | No violation |
| cb02643 | 2711 | 62 + 12 + 57 | 1,638 + 41 + 520 | 143 | 26 + 2 + 35 | **Findings 9 and 10** |
| cb02643 | 2712 | 62 + 12 + 62 | 1,524 + 41 + 514 | 141 | 24 + 3 + 33 | **Finding 11** |
| cb02643 | 2713 | 62 + 12 + 58 | 1,484 + 39 + 532 | 142 | 24 + 2 + 30 | **Finding 9** |
| cb02643 | 2714 | 58 + 13 + 60 | 1,694 + 39 + 560 | 143 | 24 + 1 + 35 | No violation |
| 830b096 with the fixes of 9 to 11 | 2711 | 59 + 16 + 55 | 1,639 + 60 + 556 | 126 | 26 + 4 + 33 | No violation |
| The same | 2712 | 61 + 15 + 54 | 1,692 + 62 + 455 | 124 | 24 + 4 + 34 | No violation |
| The same | 2713 | 63 + 15 + 56 | 1,725 + 60 + 511 | 127 | 24 + 4 + 29 | No violation |

No run lost, doubled or mismerged a submission or a carried record, or sent a tensor below the floor. Runs do not replay exactly, so the tests of
findings 7, 8 and 10, which fail without their fixes, show more than the repeated seeds.

7. **A revert could switch off the refusal of outliers** (found by reading). A round with only a refusal replaced the reference, so the refused
   site's next outlier was accepted. Commit 0854da5 fixed it.
8. **Stripes stopped following the capacities once one node held every stripe**, as in 0.1.0: 14 stripes for a share of 10.3. That node lowered the
   mean load below every possible target's. Commit 53f6158 fixed it.
9. **`backup repair` repaired nothing** if the one node that it asked had not yet noticed the loss that the status showed. Since 672316a it asks
   every node. Only this check's repair phase tests that, and it does not force the race.
10. **A repeated submit began a published input under a second id**, which was refused as a duplicate; the site printed the right receipt. Another
    submit had removed the spool without storing the version that it saw. Commit d158d0d fixed it.
11. **The check was wrong**: it required the export of every version that the status had just listed. Version 35 of 62 was released in between. It is
    not in the thinning series, so a download's hold must have kept it. The check now exempts a refused export only if the version is outside the
    retained rounds and a second status lacks it, and `check_version_history` runs on that second status. Nobody else has reviewed this correction.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| The replica tests' move (c3ebc0a); invalid peer requests and sizes of futures (711ff2e); 7a4bad3, 0190225, 923dfa1 | As strict, or stricter |
| `lagging_node_stores_a_chunk...` cuts a second link; the simulation sends `Content-Length`, as the real client does | As strict |
| The set-up of `concurrent_uploads_that_fill...`, of the upload window's test and of the replicas' mock, for batches | As strict: no assertion changed |
| The tests of the relay, the scheduler, the limiter and the congested state | Deleted with their mechanisms |
| 718223a allows quantized downloads a half of the lossless bytes, not a third | The first bound was wrong: whole experts take 12 bits against 27 |
| An overloaded cluster gets each chunk once (dd2465d) | **Weaker**: the assertion was deleted. It is back, but allows the one repeated chunk of 49 that [tuning.md](tuning.md) records |
| A formerly slow leader keeps the leadership (01cdbeb) | **Weaker**: no node was slow. `slow_leader.rs` now tests it, and fails if a node remembers that it was slow |

## Release 0.3.0

A model that wrote none of the release worked from the design and `docs/`, and read no Rust. Every run used a release binary built shortly
before f87e4b4, on six cores of a shared machine at load averages of 30 to 55.

| Seed, 120 s | Versions | Submit commands | PyTorch rounds | Faults | Result |
|---|---|---|---|---|---|
| 3101 | 50 + 19 + 49 | 2,044 + 71 + 621 | 131 | 24 + 5 + 34 | No violation |
| 3102 | 51 + 23 + 54 | 2,141 + 97 + 833 | 153 | 24 + 7 + 37 | No violation |
| 3103 | 56 + 21 + 51 | 2,156 + 80 + 692 | 138 | 27 + 5 + 34 | No violation |

A second harness, outside the repository, adds power cuts, full disks, wrong clocks and random operator actions. Four seeds, one with 40
sites that submit without pause, had 60 faults, 4,501 contributions and 232 recomputed versions. All four failed only its outlier check, which
has the rule of 0.2.0, so the new outlier rule was not recomputed. In the first three, 100 of 104 refused inputs were planted outliers. The
other four had seven times the usual RMS and a reference of about a tenth of it, which the rule for a site with small deltas allows.

### P9

Five nodes ran in network namespaces, with periods of 12 to 60 s. Four CLI and four NumPy sites timed their uploads to end 0.5 to 2.4 s before
the deadline. One of each needed 5.5 s at 2 Mbps, and the others 0.1 s. Times are relative to the deadline. A probe thread was never
scheduled more than 60 ms late, so the machine's load explains no result. These runs are timed, so they are not in `tests/promises`.

| Condition at the deadline | Rounds | Rounds that deferred a punctual site | Close |
|---|---|---|---|
| Healthy; a site is late, dies, trickles a body or chunks, repeats an incomplete commit, or names a future log index | 9 | 0 | Within 0.1 s |
| The leader or another node is paused, killed, cut off, or loses its replies | 13 | 0 | Within 1.8 s |
| Two, four or all nodes are paused, killed or cut off for up to 20 s, apart from the cases below | 18 | 0 | Within `max_close_delay` |
| Every node receives 3 Mbps | 1 | 0 | +3.6 s; the next round's within 0.1 s |
| Every node runs for 4 ms of each 154 or 304 ms, with eight uploads | 8 | **1 (finding 12)** | +0.2 to +2.5 s |
| The same, with one upload and one earlier commit | 4 | **3 (finding 12)** | +0.3 to +0.6 s, of 10 s allowed |
| For 18 s, packets between nodes and from nodes to sites are dropped | 3 | **3 (finding 13)** | +21 to +22 s, of 30 or 40 s |
| All nodes are down from -7 s to -3 s, and the long uploads start at -6.5 s | 15 | **4 (finding 14)** | +2.8 s in those, of 10 or 20 s |

The next deadline was always a whole period after the close. With `max_close_delay = "2s"`, three rounds with unfinished uploads closed by
+2.2 s and deferred them. A fourth, with every node paused until +5 s, closed then.

12. **An overloaded cluster does not wait for a site whose begin it has delayed.** A submit that starts at -1.2 s is deferred.
13. **Requests stall for 9 to 11 s after a long loss of packets ends**, while other sites finish within 1 s. The close allows 3 s for retries. The
    likely cause, which was not confirmed, is TCP's backoff on open connections. A loss of 5 s deferred nobody.
14. **After a restart of all nodes, an open NumPy `Site` finishes 1.4 to 4.5 s later than the CLI**, which was never deferred.

Not checked: the plan's byte limit, and the PyTorch loop's use of the schedule.

### P7's modes

A kit without `[privacy]` refused `site submit`, `submit`, `submit_in_background` and `report_metrics`, also with record counts below the floor
or with `privacy=`. An empty section and `mode = "differential"` refused the plain calls too. The NumPy calls sent no byte, the CLI 4 to 9 kB
against 570 kB in `consortium` mode, and the cluster had no submission or metric from them. A spool from `consortium` mode was not resumed.
The private loop was not checked. Two cases differed from docs/privacy.md:

- A kit with both floors at 0 and no mode is `public`, and sent exact deltas and metrics. Only the changelog said so.
- `sync` downloads just the experts that the caller names, also in `differential` mode. The page excluded only `working_set`.

## Release 0.4.0: three zones, substitutes and the private round

A model that wrote none of the product added the cluster of `zones.py` and ran these checks. It read the diffs of the product to choose
faults, but took the expectations from `docs/`. The data is synthetic. The machine had 32 shared cores and a load average of 20 to 200.

| Commit | Cluster, seed | Faults | Submit commands | Versions | Violations |
|---|---|---|---|---|---|
| A development build after c9319df9 | `zones`, 1 | 27 | 983 | 168 | 0 |
| d4de2eda | `zones`, 2 and 3 | 62 | 2,109 | 361 | 0 |
| d4de2eda | Nodes and sites of 0.3.1 beside this build, then an upgrade under load; 1 | 27 | 848 | 50 | 0 |
| 1998d58d | `zones`, 4 | 31 | 1,173 | 210 | 0 |
| 6e8d3fab | The mixed cluster, 2 | 27 | 752 | 41 | 0 |
| 6e8d3fab | All four, 5 | 66 | 2,357 | 258 | 0 |
| c3497035, after the last change of the product | `small` and `zones`, 6 | 55 | 1,788 | 230 | 0 |
| c3497035 | The mixed cluster, 3 | 27 | 734 | 44 | 0 |

Each `zones` run also has four scripted faults, and loses all 15 pairs. The next version came at most 4.0 s after a failure, in rounds of
2 s. As a control, a build without substitutes published a scripted round only after the move that begins at 30 s. The mixed cluster and the timed runs
below used scripts on top of `tests/promises` that are not committed.

### P9

`zones.py` does not check P9: with 2 s rounds on this machine, 11 to 63% of its submissions were deferred. Two timed runs had 12 sites,
each a new CLI process, six nodes without a delay between the zones, and the default `max_close_delay`.

| Commit | Rounds | Uploads start | Faults, during the uploads | Accepted | Last acknowledgement |
|---|---|---|---|---|---|
| d4de2eda | 17 of 14 s | 2.2 to 3 s before the deadline | Each of the 15 pairs is killed or paused until the publication | 204 of 204 | 0.6 s after the deadline |
| 1998d58d | 29 of 10 s | 1.2 to 1.5 s before it | One or two nodes are paused for three rounds and resume; SIGTERM | 348 of 348 | 1.0 s after it |

### Combinations

| What | Result |
|---|---|
| A round that spans the upgrade, with two nodes down, both releases' audits and exports, a revert and a restore | Passed; `upgrades/test_open_round.py` |
| Substitutes with a backup, a restore, removals, a full disk and a site of 0.3.1 | Passed; `nodes/test_substitutes.py` |
| The encoded cache with kills, damage, a full disk, reverts and both releases | Passed; `sites/test_encoded_cache.py` |
| The private loop with the same faults: each evaluation equals the checksum of the version that it names, and each step is logged and raises epsilon | Passed; `private_loop/test_random_faults.py` |
| 17 runs of the private loop that alternate both releases on a state directory, with kills and errors | No uncharged step was sent, and no charge was lost |
| Every disk in turn is wiped, rolled back or damaged, each as soon as all nodes are ready | All seven pinned or initial versions remained |
| SIGTERM to all nodes, also beside a paused or dead one; a full `/dev/shm` | Exits within 1.7 s; rounds went on |

### Findings

15. An auditor of 0.3.1 exits with status 1, as for a wrong version, on a private step of feature level 5. docs/upgrading.md now states that limit.
16. `failed-passes.json` was written before its charge, so a kill left an uncharged result on the disk. It was found by reading, and fixed before it landed.
17. A cache file that is damaged during a round is downloaded when the passes end, and the background download shares the CPU with the passes.
    Both can show their duration. They were found by reading, were not measured, and are limits in docs/privacy.md.
18. A node does not start if `/dev/shm/moefed-UID` exists on a read-only file system. Its error names the cause.

Not checked: the times of a private site's requests for neighboring cohorts, a GPU, a real reboot, and delays between zones.

### Defects of the check itself

- `withhold_only_copies` once saw a correct publication, because a former substitute had a third copy. It now waits until none is left.
- The test of a full substitute first filled the disk while two of five voters were down and still had their votes, which is outside the
  fault model. It now waits until they have lost them.

## Release 0.4.0: concurrent studies, packages and the agent

A model that wrote none of the product read the code and the privacy argument, and tested real processes on one machine with 32 shared cores and a
load average of 50 to 250. The data is synthetic, and the verdicts are model-labelled.

### Three studies under faults

`studies.py` gives each study its own history, which must pass all checks. Each fault follows one study's status, so a `ready` that ignored another
study's repair would lose data. The counts are sums over the studies.

| Commit | Cluster, seed | Faults | Submit commands | Versions | Violations |
|---|---|---|---|---|---|
| df29b153 | `studies`, 1 | 6 | 629 | 53 | 0 |
| df29b153 | `studies`, 2 | 26 | 2,888 | 303 | 0 |
| 0f707f74 | `studies`, 3; ended early, see below | 18 | 1,885 | 116 | The exit of a paused node |
| 0f707f74 | `studies` and `zones`, 3 | 57 | 4,963 | 446 | 0 |
| 0f707f74 | `small` and `training`, 7 | 34 | 1,320 | 70 | 0 |
| 6e67d688 | `studies` and `small`, 4 | 50 | 4,314 | 310 | 0 |

In the run that ended early, a paused node died of SIGHUP when the shell that had started the check in the background exited. A stopped `sleep`
died in the same way, so the cause is not in the product. The later runs kept their shell.

### Other checks

Those with a path are committed. The others were scripts on the system tests' harness.

| Check | Result |
|---|---|
| 60 random histories of 250 budget calls in four processes, with SIGKILL; half with rollbacks of the record (a short form is `tests/system/studies/test_one_budget.py`) | By an independent accountant, no patient exceeded epsilon 8, no sent charge was refunded, and the reported epsilon was never too low |
| A rollback of all of a site's files, then a restore, a deletion or a new creation of the study, or a restore of the cluster (the same file) | Every study refuses to send |
| Approvals of 2, 2, 2, 3 and 1 for five packages that spend all they can, with a new creation of the study | Each patient reached the limit exactly, and none exceeded it |
| 20 kills of an agent with two private studies, each within 2 s of a charge | 25 charged steps, each with one accepted receipt |
| Every endpoint, with the token of another study's site and operator (`tests/system/studies/test_isolation.py`) | No marker, hash or id of the other study, and no change of it |
| 15 malformed archives through the API | All refused; nothing written outside the directory |
| A signature with another study, name, creation, cluster id or epsilon | Approves nothing |
| Cohort statistics of 1e308, infinity, an array and 10^400 | Each adds at most one patient |
| A rolling upgrade from 0.3.1; all three nodes replaced under a finished, a paused and an open study | No loss; named studies are refused until level 5 |
| A study beside two full ones, a blocked one, or one with 576 stalled uploads | It published every round: in 0.8 to 0.9 s beside the uploads, and 0.7 to 0.9 s alone (four rounds each) |
| Invitations and revocations across restores of a study and of the cluster | No old code or token works |
| 95 variants of `study.toml`, a requirements file and a site list, as editors and spreadsheets save them | None misread |

### Findings

| | Finding | State |
|---|---|---|
| 19 | A rollback of the record during one study's hold, with a restore of the cluster, refunded another study's charge: epsilon 9.32 of 8 | Fixed, and tested again |
| 20 | An approved program that had not opened its site yet trained in a later study of the same name, which had no approval | Fixed, and tested again |
| 21 | By publishing another package, an operator could read the time of a crash at a `differential` site to 0.3 s | Fixed, and tested again |
| 22 | Cohort statistics beside three other open studies counted 3,220 ± 9 of 5,000 patients, because the reservation capped each cost | Fixed: 4,989 ± 14 |
| 23 | Metrics of a deleted study's model were recorded in a later study of the same name | Fixed, and tested again |
| 24 | Bytecode in an uploaded archive ran instead of the reviewed source | Fixed, and tested again |
| 25 | An operator could end a hold, whose release time follows an uncharged noisy census. Found by reading | Fixed |
| 26 | The agent refused cohort statistics, and lost its package's hash in a later study of the same name | Fixed, and tested again |
| 27 | A study's name could be tested without a token | Fixed, and tested again |
| 28 | A restore brought back removed members without listing them | It lists them |
| 29 | A study with a blocked round kept every node not ready, and could not be deleted | It can be deleted |
| 30 | A program could fill the disk through its standard input; `site exclude` missed an identifier with a blank; `account add` ignored `--study`; two hints lacked it; `site check` failed outside `default` | Fixed |
| 31 | After the rollback of finding 19, the restored cluster refuses the latest record too | Open: [OB1](bugs/bug-OB1-refused-charge-is-witnessed.md) |

The random histories and the limits were repeated on 6e67d688, with the same results.

Not checked: the times of a site's requests for neighboring cohorts beside another study, the noise of score histograms beyond reading their
clipping, a GPU in the sandbox, and a study's overhead beside others.
