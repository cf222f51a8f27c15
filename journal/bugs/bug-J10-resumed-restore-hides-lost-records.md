# J10: a repeated restore hides lost records

- **Found by:** A model, as tester of the operator's tools.
- **Symptom:** Repeated with an intact copy, a restore reported no damage, and `receipts` still failed.
- **Cause:** Imported keys were skipped, also those imported as lost.
- **Fix:** That of O15: the intact record replaces the marker.
- **Test:** That of O15.
