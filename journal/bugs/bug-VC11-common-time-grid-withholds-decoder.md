# VC11: a common time grid withholds a recurrent decoder

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: shared tensors are sent once 64 records have trained them.

**Symptom.** A GRU receives each of 1,024 patients as its initial state, and follow-up times that all but 32 share. The model
uses its final state. The GRU is withheld with 32 of 64 records. It was sent before the fix of UB1.

**Cause.** `InputReader.list_inputs` in python/moefed/torch/observe/branch_inputs.py judges a recurrent layer's rows by the
series alone, without the initial state. Likewise it judges an attention's memory by `value`, without `key`.

**Script.** tests/known_bugs/training/common_time_grid_withholds_decoder.py; `--control` omits the trigger.

**Open.** The fix of UB1 is kept, because its leak is worse. A common time grid with a few exceptions cannot be told from a
normalized blank series with a few real ones. Distinct initial states do not hide those: in a GRU with 1,024 random states, the
gradient of `weight_ih_l0` gave the span of the only real series with cosine 1.000. A separate count of the initial states, for
the other tensors, was built and undone: with few distinct states, `weight_hh_l0` identified the only real series (YB2).
