# O22: a site within a round got no verdict at the change of study

**Found by.** A model, as tester of operations.

**Symptom.** `submit` raised `InvalidInputError`.

**Cause.** The next study answers 400 for an earlier base, and the client took that for bad input.

**Fix.** The client then checks the study. If it never sent the commit, it stores and returns a `study_finished`
refusal. If it may have, it raises `StudyFinishedError`, because the new cluster has no record of the old one.

**Test.** `test_site_within_a_round_gets_a_refusal_and_discards_its_model_without_another_request` in
python/tests/test_next_study.py.
