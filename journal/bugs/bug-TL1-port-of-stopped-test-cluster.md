# TL1: a test's stopped cluster finds its port taken

- **Found by** CI, once, in `test_submission_waits_for_a_cluster_that_is_down`.
- **Symptom.** The second `moefed cluster start` failed with "Address already in use".
- **Cause.** Probably the cluster of a parallel test: a port's reservation ends with its `cluster start` process. The holder was not seen.
- **Fix.** The `start_cluster` fixture holds the reservations from a stop until the next start. A few milliseconds at each end remain.
- **Test.** None is kept, since the product is unchanged. By hand: with the fixture, another process cannot reserve those ports.
- **Cost.** None.
