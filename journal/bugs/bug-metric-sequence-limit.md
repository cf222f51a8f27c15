# A report with the highest `sequence` blocked all later ones

- **Found by** a model, as tester of the API, as a lead without a script.
- **Symptom.** After a report with the sequence 2^53, the cluster asked for the next number and refused it.
- **Cause.** The limit also applied to the `min_sequence` that the cluster itself had named.
- **Fix.** The successor of a site's last sequence is always valid.
- **Test.** `delayed_retry_replaces_no_later_report_and_a_clock_that_went_back_loses_none`.
