# T21b: to empty own buffer (open)

**Found by.** A model, as tester.

**Symptom.** T21b: after `to_empty`, the site's own module trains with an uninitialized non-persistent buffer, and is accepted.

**Cause, by reading.** `computed_buffers.py` recomputes only the buffers of transformers' modules, as docs/training.md says.

**Fix.** There was no time to try one.

**Test.** Case T21b of tests/known_bugs, expected to fail.
