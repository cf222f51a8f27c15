# TC8: a second `cluster init` on nodes of 0.2.0 revives a revoked site

- **Found by:** A model, as tester.
- **Promise:** docs/study.md: a second `cluster init` keeps revocations and continues the versions. CORE-04.
- **Symptom:** The operator's `moefed` is upgraded, as step 1 of docs/upgrading.md says, and the nodes run 0.2.0. `cluster init` on the
  emptied nodes succeeds at version 0, and revoked and suspended sites are active.
- **Cause:** The fix of XC3, `refuse_first_release` in crates/client/src/admin/bootstrap.rs, refuses only 0.1.0. Release 0.2.0 also ignores
  `previous_study`.
- **Script:** tests/known_bugs/operations/second_init_on_second_release_revives_site.py.
- **Fix:** The command requires feature level 3 of every reachable node, and names the node to upgrade.
- **Test:** Case TC8.
