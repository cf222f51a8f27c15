# T10: revert false stale copy

**Found by.** A model, as tester.

**Symptom.** After a revert, plain SGD from an optimizer class outside `torch.optim` is refused as an outdated copy, on every restart.

**Cause, by reading.** python/moefed/torch/model/stale_copy.py:225,241: the history keeps the discarded versions, and honest training heads
towards them; :165 exempts only classes of `torch.optim`.

**Fix.** The step of an optimizer of any class is training unless the optimizer refers to a tensor that holds weights other than the present
ones (`write_sources.py`). So is a write that equals master weights made in the round, and a manual step in which every sampled element
moves against its gradient. The regression now judges only the remaining writes, so it can still refuse a manual update with momentum or
weight decay, or flattened master weights, that opposes the last merge. Removing it would accept outdated averages and adapters. Cost: such
an optimizer's first step in a round waits for the device.

**Test.** `test_training_that_opposes_the_last_merge_is_sent` in python/tests/test_outdated_copies.py, and case T10 of tests/known_bugs.
