# T26: ddp stream string ids

**Found by.** A model, as tester.

**Symptom.** With two ranks, a streamed dataset and string identifiers, `DeadlineCallback` crashes the Trainer at its first batch.

**Cause, by reading.** python/moefed/torch/trainer.py:124 puts strings into a batch that accelerate dispatches.

**Fix.** When accelerate dispatches batches to several ranks, the identifiers travel as a tensor of their bytes. `compute_loss` gets them as
`bytes`, which name the same records.

**Test.** `test_trainer_gives_each_rank_the_string_identifiers_of_a_stream` in python/tests/test_distributed.py, and case T26 of tests/known_bugs.
