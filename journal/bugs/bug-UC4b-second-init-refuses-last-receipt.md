# UC4b: a second `cluster init` turns a site's last merged receipt into a refusal

- **Found by:** A model, as the remainder of UC4.
- **Symptom:** `site receipts` shows `stale_base` for a merged submission whose round neither the site nor a command in the operator's
  directory has seen published.
- **Cause:** The nodes are empty, and neither the directory nor a single exported file records the last published version.
- **Why it is open:** The site's state is the same whether or not that round was published. Counting no round as discarded would leave
  `accepted` on the open round's submissions, which no model contains. That hides a loss, and is worse.
- **Test:** Case UC4b, which is expected to fail.
