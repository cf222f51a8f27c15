# UG2: small batch augmentation is refused

**Found by.** A model, while attempting L6c.

**Symptom.** A model reads batches of four rows with `tolist`, draws a number of random values that depends on each row, and then
adds noise to all. It is refused for 3 of 10 seeds, although no row moves.

**Cause.** Below seven rows, `has_partner_rows` passes the decision to `contradicts_row_order`, which takes the shifted random
stream for a move.

**Open.** That decision is the fix of SF1, a leak, so it stays. A prototype skipped it if the replays ended in different states of
torch's generator. Over 40 seeds, refusals of the test's model fell from 12 to 0. With NumPy mixup added to that model, they fell from
14 to 6, so the prototype widens a leak and was dropped. The other 26 seeds pass today, as in L6c.

**Test.** `test_rows_that_shift_the_random_stream_of_a_small_batch_count`, expected to fail.
