# S28: promised configurations are unverified

- **Found by** a model, in the review of documented limits.
- **Symptom.** At 0.3.0 the client had not run on a GPU, nor the PyTorch loop at 400 sites. Released checkpoints and the
  quantization of 40 MB experts were untested, and the fault harnesses ran no `differential` site.
- **Still open.** There was no time for runs on a GPU or at full size.
- **Test.** None. This is missing evidence, with no known failure to show.
