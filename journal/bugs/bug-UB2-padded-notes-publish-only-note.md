# UB2: missing notes of padding tokens publish the one real note

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a row whose input to a branch is zero, or equals that of most rows, is a
placeholder and no record.

**Symptom.** Missing notes are rows of token 0. The text encoder counts all 1,024 patients, and all six words of the one real note
are recovered from its linear layer, although their embedding rows are withheld. The layers of a transformers `BertModel`, and
those after a dropout in the site's own encoder, are published too.

**Cause.** `_has_rows` in python/moefed/torch/observe/row_contents.py accepts only floating-point inputs (`observe_enclosing_call`
also `PIXEL_DTYPES`), so int64 token indexes have no placeholders. An `nn.Sequential` or a library's module counts for all of its
layers.

**Script.** tests/known_bugs/training/padded_notes_publish_only_note.py; `--control` omits the trigger.

**Fix.** If a module contains an embedding, its first input of indexes is searched for placeholders, with the `padding_idx` as
zero. A module that also receives a tensor of another shape, as a decoder does, is excluded.

**Cost.** Notes that equal most others of their batch no longer count.

**Test.** `test_text_encoder_counts_no_row_of_padding`.
