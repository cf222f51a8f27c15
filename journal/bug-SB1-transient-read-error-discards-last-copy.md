# SB1: A transient read error discarded the only ledger with an acknowledged submission

**Found by.** A model, as tester.

**Symptom.** Two of three voters store a submission, and all nodes stop. One of the two returns with an older image of its disk. The
other's disk is intact, but its log is unreadable for 6 s. The submission is then in no round, and the status reports nothing
(CORE-01, CORE-12). Only one disk was rolled back, which docs/guarantees.md lists as survived. Release 0.3.0 exits on the read error,
and keeps the submission after a restart.

**Cause.** The fix of QA2. `has_complete_majority` (crates/consensus/src/unreadable_ledger.rs) accepts the reports of restarted voters,
which cannot know whether their disks are old. After 3 s the intact ledger is replaced, so a transient error becomes a second lost disk.

**Test.** Case SB1, tests/known_bugs/nodes/transient_read_error_discards_last_copy.py.

Open: not yet attempted.
