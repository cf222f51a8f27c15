# SB1: A transient read error discarded the last copy of acknowledged entries

**Found by.** A model, as tester of the fix of [QA2](bug-QA2-ledger-bad-sector-prevents-start.md). No release had the bug.

**Symptom.** All voters restarted: one lagging, one from an older disk image, and one whose intact log was unreadable for 6 s. The
third started an empty ledger, and an acknowledged submission was lost (CORE-01, CORE-12).

**Cause.** The node trusted a majority that reported a complete ledger, but a restarted voter cannot tell that its disk was rolled back.

**Fix.** The node replaces its ledger only after a leader has committed a fence without it. That leader has every committed entry.

**Cost.** A permanent read error after a power loss needs `moefed cluster resume --no-disk-was-restored`. No rule avoids that: until the
error ends, the nodes observe the same in both cases.

**Tests.** `read_errors::an_unreadable_log_is_kept_beside_a_rolled_back_and_a_lagging_voter`, and case SB1. The tests of QA2 now have a
running majority or a resume.
