# S14b: one valid patient decided whether the site took part

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** If every other patient's pass failed, one patient decided, uncharged, whether the site took part.

**Cause.** The first exception was raised if exactly all passes failed.

**Fix.** In differential mode, a failed pass adds 1 to a further element of a sum that it otherwise leaves empty. The error follows from
that noisy count and the noisy count of patients, and is charged.

**Test.** `test_small_site_takes_part_whether_or_not_any_pass_succeeds` and
`test_faulty_callback_is_a_charged_error_whether_or_not_one_pass_succeeds` in python/tests/test_private_release.py.

**Cost.** A faulty callback costs 1/42 of a campaign. At a site below about 40 patients it raises nothing, and spends each step on noise
while it logs an error.

**Given up: a patient who kills the process.** Only a process for each patient would contain that, and a forked process cannot use CUDA.
