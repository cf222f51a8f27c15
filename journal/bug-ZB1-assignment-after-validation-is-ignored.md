# ZB1: assignment after validation is ignored (open)

**Found by.** A model, as tester.

**Symptom.** The private passes ignore the site's assignment if a validation has left the same value in that attribute.

**Cause, by reading.** outside_passes.py:231 detects an overwrite by identity, which misses the same bool, small integer, string or object.

**Fix.** There was no time to try one.

**Test.** Case ZB1 of tests/known_bugs, expected to fail.
