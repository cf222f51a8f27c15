# B2: Uploads that stopped after one chunk released history

Found by a model, as tester of the fixes for disk space. K6 returned with one small chunk for each begin.

**Cause.** A reservation counted as active for 10 s after a chunk, longer than a shortage had to last.

**Fix.** It counts for 0.5 s. All reservations count after 12 s, when the stalled ones have been evicted.

**Test.** `full_disks::uploads_that_stop_after_one_chunk_cost_no_history`.
