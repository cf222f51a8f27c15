# S3: with private steps, clinics do worse than alone

- **Found by** a model, in the review of documented limits.
- **Symptom.** In [examples/clinical](../../examples/clinical/README.md), the clinics' task scored 44 to 52% at the default rates,
  against 70 to 90% alone. With the fixes of 0.3.1, it scores 78%, 77% and 74% on seeds 101 to 103.
- **Cause.** A few hundred patients do not outweigh the noise of epsilon 8.
- **Given up.** On the script's task, one run each with a `noise_step` of 0.003, 0.007 (the default) and 0.02 gave 87%, 80% and 68%,
  against 96% alone. The default stays, because the lower value was not run on the other tasks. Even a mechanism built for that task, which
  spends the whole lifetime budget on one noisy sum of each class's features, reached only 94.3% in 200 simulations. The same classifier
  reached 99.0% at the smaller clinic alone.
- **Test.** tests/known_bugs/clinics/private_clinics_do_worse_than_alone.py is expected to fail. On its synthetic task, one run
  gave 73% with private steps, 96% alone and 98% without noise. The noise has no seed.
