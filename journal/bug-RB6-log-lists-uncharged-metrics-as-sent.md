# RB6: `site log` lists uncharged private metrics as sent (open)

**Found by.** A model, as tester of the clients.

**Symptom.** A full disk prevents an evaluation's charge, so nothing is sent. The restarted site sends another noisy value. The log
lists both as sent, at the epsilon of one, which looks like an uncharged second release.

**Promise.** docs/site-guide.md: "`moefed site log` shows what has left the site". QB4 was the same bug for steps.

**Cause, by reading.** `Site::charge_report` in crates/client/src/site/private_release.rs appends an entry with `is_sent: true` before
`commit_charge`, and nothing corrects it if that fails.

**Script.** tests/known_bugs/privacy/log_lists_uncharged_metrics_as_sent.py.

Open: not yet attempted.
