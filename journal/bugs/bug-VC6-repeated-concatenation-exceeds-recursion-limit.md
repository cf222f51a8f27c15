# VC6: a repeated concatenation exceeds the recursion limit

**Found by.** A model, as tester.

**Broken promise.** CORE-08: a site trains its own model in its own loop.

**Symptom.** `forward` appends 1,200 time steps with `outputs = torch.cat([outputs, state], 1)` and passes the result to a
linear layer. The first forward pass raises `RecursionError`.

**Cause.** `_find_data_columns` in python/moefed/torch/observe/graph_uses.py recurses once for each concatenation, also along
axes other than the last.

**Script.** tests/known_bugs/training/repeated_concatenation_exceeds_recursion_limit.py; `--control` omits the trigger.

**Fix.** `find_data_columns` traverses the graph with a queue, and visits each operand once.

**Test.** The script.

**Cost.** None.
