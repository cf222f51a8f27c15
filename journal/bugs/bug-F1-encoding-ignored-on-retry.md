# F1: a lossless retry sent the quantized spool

**Found by.** A model, as tester of the site client.

**Symptom.** The published update had the error of the interrupted quantized upload.

**Cause.** A spool was found by its deltas, without comparing the encoding.

**Fix.** It is encoded again under the same nonce. If the first encoding already counts, its receipt is returned with a
warning.

**Test.** `repetition_in_another_encoding_is_encoded_again` in crates/client/tests/simulated/stored_state.rs.
