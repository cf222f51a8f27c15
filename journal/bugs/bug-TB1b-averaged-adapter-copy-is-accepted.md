# TB1b: an inexact copy of an earlier adapter is accepted

**Found by.** A model, while fixing TB1.

**Symptom.** As TB1, for a weight average that outlives a round. By the code, also for flattened master weights, a checkpoint of
an earlier round's intermediate step, and an adapter that is merged before `submit`.

**Cause.** `AdapterCopyDetector` compares for equality with the adapters that the site submitted.

**Open.** Only the fix of TB1 was tried. B starts each round at zero, and correct training on the same data moves it towards its earlier
values, so the regression that `StaleCopyDetector` applies to weights would refuse correct training.

**Test.** `test_copy_of_an_adapter_is_refused_only_if_it_is_outdated[average-True]` in python/tests/test_adapters.py, expected to fail.
