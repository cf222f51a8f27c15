# XB10: the close does not wait for a private site's witness and reports

- **Found by:** A model, as tester.
- **Promise:** CORE-09: a site on schedule counts in its round despite an overload, up to `max_close_delay`.
- **Symptom:** Every fsync of the nodes takes 1.2 s. A site with the loop of docs/private-training.md starts to send 2 s before the
  deadline, and is deferred. A `public` site that starts at the same time is accepted after the deadline, because the close waits for it.
- **Cause:** A private site first sends `PUT /v1/privacy` and its reports, which are consecutive ledger writes (`start_upload` in
  python/moefed/torch/loop/private/round.py). The delay clock in crates/server/src/load counts only held begins, chunks and commits, so the
  cluster appears healthy and closes at the deadline.
- **Script:** tests/known_bugs/privacy/slow_ledger_defers_private_site.py.
- **Tried:** The handlers of the witness and of the report held an entry of the service queue during their ledger writes. The case still
  failed in its one run, 6.6 s after the deadline, so the change was undone.
- **Fix:** The other cause was the site: it computed its lateness after the witness, and so declared the cluster's delay as its own. It now
  computes that first, the witness holds an entry of the service queue, and the reports are sent beside the upload instead of before it.
- **Limit:** If the witness ends after the deadline, the leader can close in the round trip before the begin arrives.
