# SH1: moves that fit are aborted

**Found by** a model, when case QA1 failed once in a full test run.

**Symptom.** The leader aborted the moves to a nearly full node, and retried them after 10 s. In 24 of 24 runs of QA1's scenario that
happened once, and in 3 twice. Meanwhile one zone had two replicas of those stripes.

**Cause.** A node reports its current free space, but the missing bytes of its last scan. Each blob that it copied in between counted twice.

**Fix.** `repair_batch` subtracts each repaired blob from the reported missing bytes. No move was aborted in 24 further runs.

**Test.** Case SH1 of tests/known_bugs.
