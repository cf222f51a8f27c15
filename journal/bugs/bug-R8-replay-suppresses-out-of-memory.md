# R8: a replay suppressed an out-of-memory error

- **Found by** a model, as reviewer of the code.
- **Symptom.** If an operation that moves rows ran out of memory in a replay, their order was assumed. An expert of one patient
  was published, with a cosine of 0.999 to that patient's features.
- **Cause.** `OutOfMemoryError` is a `RuntimeError`, which the replay took for an operation without a derivative.
- **Fix.** Both handlers raise it, so the replay is repeated with its activations on the host.
- **Test.** `test_operation_that_runs_out_of_memory_in_a_replay_keeps_its_dependencies`, and
  tests/known_bugs/training/replay_suppresses_out_of_memory.py. Both raise a simulated error on a CPU.
- **Limits.** If the second replay fails too, the refusal may not name the memory. By reading, `check_dispatch` refuses the round
  without a second attempt.
