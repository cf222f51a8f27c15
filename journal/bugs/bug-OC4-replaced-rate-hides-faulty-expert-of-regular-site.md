# OC4: a replaced rate hides an outlier in one expert of a site that missed no round

Fixed in release 0.4.0 for sites that [declare their configuration](../declared-configuration.md). The rest describes release 0.3.1.

- **Found by:** A model, as tester. It is another trigger of PD1.
- **Promise:** CORE-28.
- **Symptom:** The operator lowers `learning_rate` 100 times in an empty round. A site then sends 1,000 times its peers' RMS in one of 32
  experts. It is merged, and the status reports nothing.
- **Cause:** `find_outlier` in crates/ledger/src/outliers.rs compares only `rms` with the site's previous figure, not `group_rms`.
- **Script:** tests/known_bugs/recovery/replaced_rate_hides_faulty_expert_of_regular_site.py.
- **Open:** No fix was tried. Comparing `group_rms` too would extend the false refusal of OC5 to every site. A manifest that declares
  its rate would settle both.
