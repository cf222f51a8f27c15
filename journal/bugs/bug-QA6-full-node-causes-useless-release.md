# QA6: Versions were released for a full node that lacked them

Found by a model, as tester. The release freed nothing there.

**Cause.** The plan assumed that each holder stores every retained version.

**Fix.** Nodes report their missing weights by version, and the plan subtracts them.

**Test.** `full_disks::versions_are_not_released_for_a_full_node_that_lacks_them`.
