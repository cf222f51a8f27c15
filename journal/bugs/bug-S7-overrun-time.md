# S7: the time of a late upload depends on the patients (given up)

**Found by.** A model that read the documents; a model as tester of the default privacy mode reproduced it.

**Symptom.** One patient with a slow pass moves the upload to the next round, which the operator sees.

**Cause.** The release time hides the passes' duration only if they end before it.

**Given up.** A step that waits for a patient of unbounded duration shows that duration, so a fix must drop slow patients. These designs
were worked through:

| Design | Why it fails |
|---|---|
| Send nothing after an overrun | The absence shows the same bit |
| Send only noise at the release time | A step without the cohort's signal is distinguishable from one with it |
| Stop the passes at the release time | One slow patient removes all later ones from the sum, which breaks its sensitivity |
| A timeout for each patient, and a limit on their number | Sound only if a callback can be interrupted, and Python cannot interrupt a native call or another thread. It needs a process for the passes, and drops every patient who is slower than an equal share of the round |

The timeout was tried in isolation with `SIGALRM` at 50 ms. It ended a `sleep` after 52 ms, which would pass the script, but a matrix
product only after 2.8 s, so the leak would remain. It would also lose training. For simulated lognormal durations (sigma 1) and a timeout of
an equal share of the round:

| The passes fill this share of the round | Patients dropped | Their share of the computation |
|---|---|---|
| 25% | 3% | 18% |
| 50% | 12% | 43% |
| 90% | 28% | 66% |

All of those sites are punctual today, and leak nothing.

**Test.** The script of S7 in tests/known_bugs is an expected failure.
