# W2: a multi-label head lost most of its rows

- **Found by** a model, as tester of the floors' change.
- **Symptom.** Rows of diagnoses that half of the patients have were discarded.
- **Cause.** Its size was near an embedding's, and a token had only one label.
- **Fix.** If a token's gradient does not sum to zero, up to 32 negative outputs are labels.
- **Test.** `test_each_positive_output_of_a_multi_label_head_is_a_label`.
- **Second fix.** A layer is no padded output layer if most of its supposed padding has labels:
  `test_head_whose_padding_would_have_labels_is_sent_whole`.
- **Limits.** A head within a tenth of an embedding's size still withholds each output that is a label in under 64 records.

That limit is open as W2b: `tests/known_bugs/training/rare_outputs_of_head_are_withheld.py`.
