# W1: centering an output layer undid a language model's training

- **Found by** a model, as tester of the floors' change.
- **Symptom.** The published loss stayed at 7.5, while the trained rows gave 4.05.
- **Cause.** The mean of the common rows, which was subtracted, is what raises them above the absent words.
- **Fix.** Their sum keeps its component against the median row of the absent words.
- **Test.** `test_sent_rows_of_an_output_layer_make_absent_words_improbable`. The test of G24 required a sum of zero, and now
  requires that the sum has no other component.
- **Costs and limits.** Rare labels affect the length of that component, which is one number for each tensor. With fewer than
  8 absent words, the whole mean is subtracted.
