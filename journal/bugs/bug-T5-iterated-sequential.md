# T5: an iterated `nn.Sequential` bypassed the floors

- **Found by** a model, as tester of training.
- **Symptom.** One patient's image was published with a cosine of 1.0.
- **Cause.** Its `forward` never ran, so its tensors took the site's count.
- **Fix.** Its layers are branches, which count unless it is called.
- **Test.** `test_layer_of_a_sequential_that_is_not_called_counts_its_own_records`.
- **Limits.** A parameter that is used without any module's call is bounded only by the batches of its steps, and a bare
  matrix also by the rows of data that it reads.
- **Cost.** It adds work to training steps, which was not measured.
