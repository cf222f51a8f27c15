# QA10: A blocked publication released versions and kept an abandoned upload

Found by a model, as tester. Evicting the upload would have sufficed.

**Cause.** Nodes reported stalled uploads only after a refused begin.

**Fix.** They report them during every shortage.

**Test.** `full_disks::abandoned_upload_yields_to_a_publication_before_old_versions`.
It first closed the round before the nodes had measured their disks, so on most seeds the publication was not blocked, and nothing had
to be evicted. It now waits for that measurement.
