# S10b: outdated anchor after warmup accepted

**Found by.** A model, as tester.

**Symptom.** S10b: an outdated FedProx anchor whose penalty starts after 5 steps undoes another site's training, and is accepted.

**Cause, by reading.** `StaleCopyDetector._count_step` stops observing anchors after 3 steps. The published loss rises from 0.19 to 0.80.

**Fix.** The observer stays until the round's submission, or until every outdated copy is freed. Cost, only while such a copy is alive: an
AdamW step of eight linear layers of width 256 on 128 rows took 11.5 to 12.2 ms of CPU time instead of 8.3 to 10.0 (three runs of 100 steps),
and a step of a small Qwen3-MoE 21 ms instead of 8 (case SA1, before its fix).
The observer of every open `Site` is suspended during loads and private passes, where 38 of them in one process made case C1 time out.

**Test.** `test_anchor_that_is_first_used_after_a_warmup_is_refused` in python/tests/test_outdated_copies.py, and case S10b of tests/known_bugs.
