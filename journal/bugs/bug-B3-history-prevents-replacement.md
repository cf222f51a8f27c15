# B3: Unpinned history prevented the replacement of a node

Found by a model, as tester of the fixes for disk space. A second crash then blocked all submissions.

**Cause.** The fix of D3 refused the moves, and nothing freed space for them.

**Fix.** The leader releases history if that lets all stripes of failed nodes move.

**Test.** `disk_placement::unpinned_history_yields_to_the_replacement_of_a_failed_node`.
