# DP15: reserved experts got pure noise instead of an error

**Found by.** A model, as tester of the default privacy mode.

**Symptom.** A model that never calls its router's module sent noise for its reserved experts.

**Cause.** Only the site's own loop checked that the routing was replaced.

**Fix.** The private step raises `ModelMismatchError` if the noisy counts show other experts of a reserved layer. The
exact check was not reused, because whether a router runs can depend on one patient.

**Test.** `test_router_that_ignores_a_reservation_is_an_error_until_it_is_corrected` in
python/tests/test_private_selection.py.

**Cost.** The failed step is charged. A site of a few dozen patients has too noisy a count to notice.
