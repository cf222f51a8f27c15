# N21: a diverged ledger answers until the next digest

- **Found by** a model, from journal/mixed-releases.md. [V4](bug-V4-old-disk-without-incarnation.md) fixed the trigger of an old disk.
- **Symptom.** A node whose state differs, as through faulty memory, answers from that state.
- **Cause.** The nodes compare digests only after a close, a publication or an action.
- **Open.** No fix was tried. Every read would have to compare its result with a majority's.
- **Test.** `diverged_node_does_not_answer_before_the_next_digest`, which is expected to fail.
