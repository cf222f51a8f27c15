# UG1: return to base keeps first batch words

**Found by.** A model, while reading the code of SA5.

**Symptom.** After the model or a table returns to the base and trains again, the row of a word with 32 records is published,
because the undone first batch had 32 others.

**Cause.** Words count in their forward pass, so the snapshot before the first step already has the first batch's records.

**Fix.** The tables have no records in that snapshot.

**Costs and limits.** The words of the first batch after a rollback are lost with the undone ones, so a word that needs them for
its floor is withheld.

**Test.** `test_return_to_the_base_discards_the_words_of_the_first_batch`.
