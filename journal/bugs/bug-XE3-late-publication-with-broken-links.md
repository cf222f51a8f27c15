# XE3: a fetch over broken links delays the next round's publication (open)

**Found by.** A model, with seed 9002546 of the simulation's `--mistakes` mode at 17cc281.

**Symptom.** A round is published about 6 s after its close. A node is cut off from both other replicas of one stripe, and another
stripe needs that node because a replica is down. Nothing is lost.

**Cause.** `compute_stripes` in crates/aggregation/src/publisher.rs waits for the fetch of the first stripe's chunk until the connection
times out, even after the other replicas have published that round. Only then does the node merge its remaining stripes, or the next round.

**Open.** No fix was built. A cancellation at the publication was considered, and is not safe by itself: the merges are spawned tasks that
write to sums and results which serve one round at a time. A shorter timeout would fail fetches over slow links.

**Test.** `publication_does_not_wait_for_a_fetch_of_the_previous_round` in crates/server/tests/simulated/links.rs, expected to fail.

**Seed 9007993** shows an error of the simulation instead. A `finish_study` that was in transit when the faults stopped took effect 1 s before
the progress check. The nodes answered with `study_finished` until the simulated operator, which polls every 6 s, resumed the rounds.

Seed 10000806 of the `--quantized` mode at 3e23a50 also had no acknowledgement within 5 s with broken links. It was not diagnosed.
