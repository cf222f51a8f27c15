# S14: one patient decided whether the site took part

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** An embedding with `max_norm` changed a row only for one patient's word. The step then stopped, and the site's absence showed,
uncharged.

**Cause.** A changed parameter was refused after the passes, so the refusal depended on the data.

**Fix.** Parameters are restored instead. Copying all of them for each patient would take longer than the pass, so the version counter
selects them. A comparison after the passes finds writes that bypass the counter, and the passes are then repeated. A patient who kills the
process, and a cohort in which every pass fails, are S14b.

**Test.** python/tests/test_private_isolation.py: `test_parameter_that_a_pass_changes_is_restored_and_the_site_takes_part`. It replaces the
assertion in test_private_step.py that such a pass is refused.
