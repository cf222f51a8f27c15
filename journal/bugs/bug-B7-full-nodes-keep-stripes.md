# B7: Two full nodes of six blocked every submission

Found by a model, as tester of the fixes for disk space. The other four disks were empty.

**Cause.** A node gave stripes away only if it lacked a blob, and no chunk was admitted.

**Fix.** It does so after 10 s without space for its reserve or for a refused submission.

**Test.** `disk_placement::full_majority_of_a_stripe_gives_it_to_nodes_with_space`.
