# SC3: the router row of an expert that waited for its turn reveals one patient

**Found by.** A model, as tester.

**Symptom.** In `consortium` mode with the default floors and SGD, an expert misses its upload turn in one round, and one patient trains it in
the next. That patient's features follow from three published routers, with a cosine of 0.995.

**Promise.** P7, and docs/floors.md: a router row is withheld until 64 records have trained it, and sent rows reveal no withheld one.

**Cause.** Since the fix of S19, `TrainingRound._carry_waiting_experts` stores the expert's row with its records. A softmax router's gradients
sum to zero, so the rows that the same round sent have already disclosed that row. `Withholding._count_records` nevertheless counts its records
in the next round, whose row is a multiple of the known one plus one patient's gradient. Before, that round was withheld.

**Fix.** If the carried progress alone meets the floors and a round's own records do not, `Withholding.compute_total` discards that round's
router row. The expert's tensors keep that round, because no version has disclosed their carried progress.
In the opposite order, a round that meets the floors and waits replaces the carried row, which a reader could otherwise isolate later.

**Test.** `test_round_adds_to_the_router_row_of_a_waiting_expert_only_if_it_meets_the_floors` and
`test_round_that_meets_the_floors_and_waits_replaces_a_router_row_below_them` in python/tests/test_carry.py, and case SC3.
