# QA10: A blocked publication released versions and kept an abandoned upload

Found by a model, as tester. Evicting the upload would have sufficed.

**Cause.** Nodes reported stalled uploads only after a refused begin.

**Fix.** They report them during every shortage.

**Test.** `full_disks::abandoned_upload_yields_to_a_publication_before_old_versions`.
