# C2: a clinic sent 9% of the experts that it used

**Found by.** A model, as tester of small clinics.

**Symptom.** A clinic of 150 that used 20 of 256 experts sent 7, 13 and 2 of 80 in four rounds.

**Cause.** Routing had 3.5% of each step, and the average forgot old measurements, so the threshold stayed twice an
expert's sum.

**Fix.** The averages no longer fade; an element restarts when it has changed. A small site multiplies its first charge
by up to 5 for a pass that measures only the statistics, and the other 39 steps cost that much less. The simulated
clinic sends 94%, and the script's 79 of 80. A clinic of 160 that uses 40 experts still sends only 32%: eight patients
are 2.9 deviations even then.

**Test.** `test_clinic_sends_the_20_of_256_experts_that_it_uses` in python/tests/test_private_selection.py, and
`enlarged_first_step_pays_for_its_noise_and_the_campaign_keeps_its_total` in crates/client/tests/simulated/charges.rs.

**Cost.** By calculation, the gradients of a site below about 400 patients have up to 20% more noise. Its first step has
a third pass. `patient-budgets` gains a field with a default.

The clinic of 160 is open as C2b: `tests/known_bugs/clinics/clinic_omits_sparsely_used_experts.py`.
