# B4: Slow uploads evicted each other

Found by a model, as tester of the fixes for disk space. Two sites whose first chunk took 14 s got no receipt.

**Cause.** The fix of K6 counted only stored chunks as progress.

**Fix.** A chunk request in progress counts, and a submission that returns after an eviction is not evicted as stalled
again.

**Test.** `full_disks::upload_whose_first_chunk_is_slow_is_not_evicted_and_history_yields_instead`.
