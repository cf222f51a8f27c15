# UB3c: sorted or selected rows publish a rare code of many tokens

**Found by.** A model, while fixing VC4.

**Symptom.** A layer of UB3 receives sorted or selected rows. The column of a code of few patients is published if the code occurs
in 64 tokens of the round, as with many visits or epochs. Release 0.3.0 published it at any count.

**Test.** The case `UB3c` in python/tests/test_word_counts.py, which is expected to fail.

**Open.** The records of such rows are unknown. Crediting none was tried: it discards the common columns in every round (VC4).
