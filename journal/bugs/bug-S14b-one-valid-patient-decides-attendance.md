# S14b: one valid patient decided whether the site took part

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** If every other patient's pass failed, one patient decided, uncharged, whether the site took part.

**Cause.** The first exception was raised if exactly all passes failed.

**Attempt.** Charged noisy counts alone decided the error. A faulty callback then cost 1/42 of a campaign at each restart, and a site
below about 40 patients spent its campaign on noise. That loss is permanent and takes only plain use, so it was worse than the leak.

**Given up.** The error is uncharged again if exactly all passes fail. One success still decides a small site's attendance, and whether
a larger site's error is charged. No private rule can stop a site of a few patients reliably when all fail, and never when all succeed.

**Mitigation and cost.** Noisy counts still stop a site at which nearly all passes fail. After three failures, a call is refused until
the user deletes `failed-passes.json`, so restarts repeat neither the leak nor the charge indefinitely.

**Test.** `test_error_of_every_pass_is_raised_without_a_charge_at_each_restart` and the three tests after it in
python/tests/test_private_release.py.

**Given up: a patient who kills the process.** Only a process for each patient would contain that, and a forked process cannot use CUDA.
