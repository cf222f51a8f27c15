# PB1: a zero initial state withholds a recurrent cell's matrix in every round

- **Found by:** a model, as tester.
- **Promise:** P8 and docs/floors.md: a tensor that enough records have trained is sent.
- **Symptom:** A cell computes `features @ input_weight + state @ state_weight` from a zero state. With 512 patients, every row of
  `state_weight` is withheld as a rare word in every round. Commit 47c48929 publishes all rows.
- **Cause:** Since the fix of UB7c, `TokenizerObserver._observe_input` (python/moefed/torch/observe/words.py) examines every input. The
  initial state needs no gradient, so it makes the matrix a word table. The later states need one, so they are skipped and count no record.
- **Script:** tests/known_bugs/training/zero_initial_state_withholds_recurrent_matrix.py.

**Fix.** An input does not make the matrix a word table if it is zero or, after the first input, has zeros in the same columns of all rows.

**Test.** The script, and `test_constant_initial_state_makes_no_row_rare` in python/tests/test_word_counts.py.

**Cost.** One device synchronization for each such input. Codes in a later input that always has one row are treated as in UB7d.
