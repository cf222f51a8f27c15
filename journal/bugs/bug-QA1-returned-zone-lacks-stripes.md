# QA1: A returned node did not regain stripes that fit

Found by a model, as tester. One zone kept two replicas of some stripes.

**Cause.** A move that separates zones needed the 25% headroom of a move that only evens the load.

**Fix.** It needs no headroom. No history is released for it, and the status does not name a remaining conflict.

**Test.** `placement::move_that_separates_zones_needs_no_headroom`.
