# OB1: a resumed checkpoint publishes a branch that one patient trained

- **Found by:** a model, as tester.
- **Promise:** PRIV-15: a shared module is withheld until 64 records have reached it.
- **Symptom:** One of 1,024 patients has an image. The site is killed after that step, and resumes its checkpoint. The image is recovered
  from the published version with a cosine of 1.000000.
- **Cause:** `Withholding` (python/moefed/torch/loop/withholding.py) knows only the gradients of its own process. A branch without one
  gets the records of all experts, and so does a branch that has received only blank inputs since the restart.

**Fix.** A resumed round discards the change of each parameter that no record has trained since, and of each branch that has had only
placeholders. A round is resumed if it begins at a stored step of its own weights, or if an earlier run loaded its version and a parameter
was written before the first gradient.

**Cost.** Such a round also discards its training of a layer with a constant input, and of a parameter that no gradient updates.

**Tried.** Taking a parameter without `parameter_records` for untrained discarded every parameter under FSDP2, which has none.
`test_resumed_round_sends_the_sharded_parameters_that_it_trains` in python/tests/test_distributed.py covers that.

**Test.** The case, and `test_resumed_branch_is_sent_only_with_records_of_the_new_run` in python/tests/test_resumed_rounds.py.
