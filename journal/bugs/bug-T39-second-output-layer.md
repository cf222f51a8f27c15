# T39: a second output layer published rare words

- **Found by** a model, as tester of training.
- **Symptom.** The row of a word of one note stood out.
- **Cause.** Numbered heads, `Conv1d` heads and separate biases were not proposed.
- **Fix.** Each head of about an embedding's size counts its labels, if its gradient resembles a cross-entropy's.
- **Test.** `test_every_output_layer_has_rare_words`.
- **Limits.** An unlisted head with soft labels may not be recognized; list it in `output_layers`.
- **Cost.** It adds work to training steps, which was not measured.
