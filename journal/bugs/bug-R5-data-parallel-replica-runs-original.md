# R5: a replica of DataParallel ran the original module

- **Found by** a model, as tester.
- **Symptom.** While a Site was open, each replica ran the original module, and crashed on the second device.
- **Cause.** Replication copies the bound `forward` in `__dict__`. The hooks ignore replicas, so rebinding it would count no
  tokens.
- **Fix.** Replicating the model of an open Site raises `ModelMismatchError`, which names torchrun and `CUDA_VISIBLE_DEVICES`.
- **Test.** `test_data_parallel_is_refused_only_for_an_observed_model`.
- **Costs and limits.** `nn.DataParallel` on several GPUs remains unsupported.
