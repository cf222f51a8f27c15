# C2b: clinic omits sparsely used experts (given up)

**Found by.** A model, as tester.

**Symptom.** C2b: in the default mode, a clinic of 160 patients that uses 40 of 256 experts uploads a minority of them.

**Cause, by reading.** The fix of C2 does not cover this trigger; see bug-C2-clinic-omits-experts.md.

**Given up.** A larger census was tried in experiments/private_training/selection.py, with 30 simulated clinics for each row:

| `MAX_FIRST_STEP_FACTOR` | `MIN_TARGET_DEVIATION` | Used experts sent | Units left for 39 steps, of 42 |
|---|---|---|---|
| 5 (shipped) | 1.85 | 35% | 27 |
| 7 | 1.5 | 65% | 21 |
| 9 | 1.3 | 78% | 18 |

The last row would pass the script, but adds 22% to the noise of every later step of a small site. The experts that it gains carry almost
no signal. Eight patients with two experts each add a norm of at most 5.7 to an expert. Even a whole default campaign leaves noise of 0.92
in each parameter, which is a norm of 470 for an expert of 1 MB.

**Test.** Case C2b of tests/known_bugs, expected to fail.
