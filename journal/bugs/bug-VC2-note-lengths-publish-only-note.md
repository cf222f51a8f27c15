# VC2: an argument of lengths hides empty notes

**Found by.** A model, as tester.

**Broken promise.** PRIV-15, and docs/floors.md: a note of padding tokens is a placeholder for all layers of its encoder.

**Symptom.** One of 1,024 patients has a note. With `text_encoder(notes, lengths)`, the layer after the dropout is published.
Without that argument it is withheld with 1 of 64 records. No recovery of the note was attempted.

**Cause.** `InputReader.convert_words` in python/moefed/torch/observe/branch_inputs.py searches for no placeholder if another
input has a different shape, even one integer for each row.

**Script.** tests/known_bugs/training/note_lengths_publish_only_note.py; `--control` omits the trigger.

**Fix.** Another input may have one integer for each row. As in VC1, a row must be a placeholder in that input too.

**Test.** The script.

**Cost.** Rows with the codes of most others, and an integer that is zero or that of most others, no longer count.
