# QA9: The status denied that rounds were blocked

**Found by.** A model, as tester.

**Symptom.** It said that rounds continue, while one replica was down and another was read-only (OPS-30, OPS-31).

**Cause.** Every replica that answered counted toward the majority.

**Fix.** The status names the stripes without a majority that can write. It says that rounds continue only if that majority also has disk space.

**Test.** `damaged_stores::status_reports_blocked_rounds_for_an_unwritable_and_a_down_replica`, and case QA9.
