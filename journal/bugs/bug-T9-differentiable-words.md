# T9: differentiable word counts lost their protection

- **Found by** a model, as tester of training.
- **Symptom.** The column of a word of one note was published.
- **Cause.** `requires_grad` was taken to mean a trained activation.
- **Fix.** An input is data unless its graph has a parameter. In a compiled or recomputed pass it is data if it is an input of the
  model.
- **Test.** `test_linear_layer_that_reads_word_counts_has_rare_words`.
- **Cost.** It adds work to training steps, which was not measured.
