# UB13: a language model's answer words are discarded

**Found by.** A model, as tester.

**Broken promise.** CORE-08, and docs/floors.md: a word's row of an output layer is sent when the word occurs in 64 records, as an
input or as that layer's label.

**Symptom.** A Qwen3-MoE answers yes or no at its last position, and the notes lack both words. They are the labels of 253 and 259
patients. Their rows of `lm_head` change by 1.28 at the site and by 0 in the published version, in a submission that is
`accepted`.

**Cause.** `find_vocabularies` in python/moefed/torch/observe/inference.py gives no label vocabulary to a layer for which
`_is_called_by_transformers` holds, so only the inputs count.

**Script.** tests/known_bugs/training/answer_words_of_language_model_are_discarded.py; `--control` omits the trigger.

**Fix.** A listed output layer of a transformers model counts its labels, as a site's own layer does.

**Test.** The script.

**Cost.** Each step searches the gradient of the logits for labels, in chunks that bound the memory. The time was not measured.
