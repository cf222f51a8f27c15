# PB9b: some checkpoints that precede the Site are still refused (open)

- **Found by** a model, as developer of the fix of [PB9](bug-PB9-checkpoint-loaded-before-site-is-refused.md).
- **Symptom.** The model holds the round's checkpoint when the `Site` opens. With FSDP2, or a first optimizer that lacks a trainable
  parameter, `submit` raises `InvalidInputError`.
- **Cause.** The checkpoint's step is not found in the step log.
- **Tests.** Those marked PB9b in python/tests/test_resumed_rounds.py and test_distributed.py are expected to fail. No further fix was tried.
