# ZB2: a validated loss module mixed patients

**Found by.** A model, as tester.

**Symptom.** What a validation before the first step wrote to a loss module outside the model was not hidden.

**Cause.** The callback's modules were observed only from the first private call, so that value became the baseline of every step. They
were also forgotten at the next call with another callback, such as an evaluation's.

**Fix.** When the `Site` opens, and at the first outside pass after each private call, the garbage collector's list gives the live modules
outside the model. Each gets an observer of its own, whose changes are hidden once a callback reaches it. The effect of one patient is 0.99.

**Test.** `test_validation_of_a_module_that_only_a_later_callback_uses_is_hidden` in python/tests/test_outside_passes.py, and case ZB2.

**Cost.** A search took 0.17 s of CPU with transformers loaded. Each call of such a module compares its own state twice.

**Limit.** Copies of the model, modules with over 1 MiB of parameters, and libraries' modules without buffers are observed only from their
first private call, because recording every teacher would cost its memory. So is a module that is created after the last search.
