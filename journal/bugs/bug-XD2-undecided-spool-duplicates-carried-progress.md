# XD2: an undecided spool duplicates carried progress

**Found by.** A model, as tester, as a lead.

**Symptom.** A `consortium` site crashes before the receipt of a submission with carried progress. It runs once in `differential`
mode or with higher floors, and then with its earlier kit. The submission is merged, and its progress is still carried (PRIV-18).

**Cause.** `resume_submissions` in python/moefed/torch/loop/session.py restored the progress whenever the base had no acknowledged
receipt, although the spool remained. It also took a private step's receipt for that submission's.

**Fix.** `differential` mode leaves the carry store unsettled, and a private step's receipt does not settle it. Under higher floors,
the loop deletes the uncommitted spool before it restores the progress.

**Test.** python/tests/test_undecided_carry.py.

**Cost.** In the PyTorch loop, lowering the floors again no longer resumes that spool.
