# SA1: own samples keep anchor observer

**Found by.** A model, as tester.

**Symptom.** After its first one or two rounds, a plain loop that holds no copy of the weights has every torch function intercepted. A step of
a small Qwen3-MoE takes 21 ms of CPU time instead of 8. It needs one trained parameter of under 256 elements, such as a norm of width 128.

**Broken promise.** docs/python.md, "Copies of the weights": moefed observes torch functions only while an outdated copy is alive.

**Cause.** `find_outdated_copies` in `weight_copies.py` keeps the slices `earlier[it]` in `outdated` while it searches `gc.get_objects()`.
A small parameter is sampled whole, so its slice matches. The slice's storage is the detector's history, so `stop_if_copies_are_freed` never
stops the observer. Before the fix of S10b it stopped after three steps.

**Script.** tests/known_bugs/training/own_samples_keep_anchor_observer.py

**Fix.** The search skips every tensor whose storage is one of the samples that it compares with.

**Test.** `test_loop_without_a_copy_is_not_observed` in python/tests/test_outdated_copies.py.
