# SC3: the router row of an expert that waited for its turn reveals one patient

**Found by.** A model, as tester.

**Symptom.** In `consortium` mode with the default floors and SGD, an expert misses its upload turn in one round, and one patient trains it in
the next. That patient's features follow from three published routers, with a cosine of 0.995.

**Promise.** P7, and docs/floors.md: a router row is withheld until 64 records have trained it, and sent rows reveal no withheld one.

**Cause.** Since the fix of S19, `TrainingRound._carry_waiting_experts` stores the expert's row with its records. A softmax router's gradients
sum to zero, so the rows that the same round sent have already disclosed that row. `Withholding._count_records` nevertheless counts its records
in the next round, whose row is a multiple of the known one plus one patient's gradient. Before, that round was withheld.

**Test.** tests/known_bugs/training/carried_router_row_reveals_record.py.

Open: not yet attempted.
