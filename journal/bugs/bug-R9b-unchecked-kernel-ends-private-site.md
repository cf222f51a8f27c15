# R9b: on a GPU, an invalid index in an unchecked kernel ends a private site (open)

- **Found by** a model, when it fixed R9. It was not reproduced.
- **Symptom.** That of R9, if the index reaches a subscript such as `table[indexes]`, another operator without a check, or a compiled or custom kernel.
- **Cause.** The checks of R9 cover six operators. Compiled and custom kernels bypass the dispatcher, so no list of operators is complete.
- **Still open.** Only a new process gets a new CUDA context, and a forked one cannot use CUDA, so the callback and the patients would
  have to be serializable. That would refuse scripts that work. Validate labels and indexes on the host.
- **Test.** Two cases of `test_invalid_label_does_not_fail_the_next_patient` in python/tests/test_private_bounds_checks.py are expected to
  fail. They are skipped without a GPU, and have not been run.
