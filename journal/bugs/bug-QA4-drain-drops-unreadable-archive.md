# QA4: A transient read error made archive records count as lost

Found by a model, as tester of the core. The retry of an accepted submission got 410, and new nodes became voters without the archive.

**Cause.** A node answered that it lacked a record when the read failed.

**Fix.** It answers with an empty value, which prevents the conclusion that the record is lost. Earlier releases discard that value,
because its hash is wrong.

**Cost.** If the only copy is permanently unreadable, nodes stay unready until the operator removes the file.

**Test.** `read_errors::a_learner_fetches_the_readable_records_and_waits_for_an_unreadable_one`.
