# TC7: an outage of all nodes raises no critical alert

- **Found by:** A model, as tester.
- **Promise:** OPS-32: MoefedNoQuorum fires when no node reaches a ledger quorum.
- **Symptom:** With two of three nodes down, MoefedNoQuorum becomes pending. With all three down, only the warning MoefedNodeDown does.
- **Cause:** The expression in deploy/alerts.yml needs a sample of `moefed_ledger_has_quorum`, and a failed scrape has none.
- **Script:** tests/known_bugs/operations/total_outage_raises_no_critical_alert.py.
- **Fix:** The alert also fires if every scrape of the job fails. deploy/alerts-test.yml has that series.
- **Test:** Case TC7.
