# V7: the loop hung if every site left a round without `submit`

**Found by.** A model, as tester of recovery.

**Symptom.** Version 0 remained after 15 periods.

**Cause.** The site waited for the next version, which an empty round never publishes.

**Fix.** A round without an upload is treated like a withheld one: the site waits for the deadline, and may train on the same base again.

**Test.** tests/known_bugs: case V7.
