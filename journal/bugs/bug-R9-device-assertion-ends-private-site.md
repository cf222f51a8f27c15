# R9: on a GPU, one patient's invalid label ends a private site

- **Found by** a model, as reviewer of the code. It was not reproduced.
- **Symptom.** By reading: an out-of-range label or token index makes every later pass fail, so the site's absence depends on one
  patient.
- **Cause.** A device-side assertion invalidates the process's CUDA context.
- **Fix.** In the private passes of a CUDA model, a dispatcher hook checks the arguments of `embedding`, `nll_loss` (and so
  `cross_entropy`), `binary_cross_entropy`, `gather` and the `scatter_` of `one_hot`. It raises an exception where the CPU's kernel does,
  so only that patient's pass fails. A process without a CUDA model registers no hook.
- **Test.** python/tests/test_private_bounds_checks.py. Its CPU cases pass with torch 2.8 and 2.16, and so did the private step's tests
  with the checks enabled on the CPU. **Its CUDA cases are skipped without a GPU, and have not been run.**
- **Cost.** One synchronization with the device for each checked operator in a pass, and one Python call for each outside the passes.
  Neither was measured.
- **Limit.** Other operators and compiled kernels are not checked (R9b).
