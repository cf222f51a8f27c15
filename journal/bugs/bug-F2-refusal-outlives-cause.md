# F2: a refusal outlived its cause

**Found by.** A model, as tester of the site client.

**Symptom.** An input that was refused as `outlier` or `study_finished` stayed refused after the operator's remedy.

**Cause.** Every stored refusal was final, and the input kept its nonce.

**Fix.** `has_refusal_cause_ended` compares the refusal with the current round, also for `reserved_expert`.
If the cause has ended, the input gets a new id; otherwise the same receipt. For an outlier, only a raised
or disabled factor counts, because a site cannot see the reference.

**Test.** `test_refused_input_is_submitted_again_only_once_the_cause_has_ended` in
python/tests/test_repeated_submissions.py.
