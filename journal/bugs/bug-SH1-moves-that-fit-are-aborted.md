# SH1: moves that fit are aborted

**Found by** a model, when case QA1 failed once in a full test run.

**Symptom.** The leader aborted the moves to a nearly full node, and retried them after 10 s. In 24 of 24 runs of QA1's scenario that
happened once, and in 3 twice. Meanwhile one zone had two replicas of those stripes.

**Cause.** A node reports its current free space, but the missing bytes of its last scan. Each blob that it copied in between counted twice.

**Fix.** `repair_batch` subtracts each repaired blob from the reported missing bytes. No move was aborted in 24 further runs.

**Tests.** `repaired_blob_leaves_the_missing_bytes_before_the_next_scan` in crates/server/tests/replicas, which fails without the fix at any
load, and case SH1. With the fix, cases SH1 and QA1 each passed 12 of 12 parallel runs.
