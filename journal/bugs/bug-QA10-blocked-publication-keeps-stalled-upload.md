# QA10: A blocked publication released versions and kept an abandoned upload

Found by a model, as tester. Evicting the upload would have sufficed.

**Cause.** Nodes reported stalled uploads only after a refused begin.

**Fix.** They report them during every shortage.

**Test.** `full_disks::abandoned_upload_yields_to_a_publication_before_old_versions`.
On 18 of 20 seeds the nodes first reclaimed enough dead records for the publication, so nothing had to be evicted and the test failed.
It now fills the disks again after that reclamation.
