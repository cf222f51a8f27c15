# XC3: a second `cluster init` onto nodes of 0.1.0 reinstates revoked sites

- **Found by:** A model, as tester.
- **Promise:** OPS-24, docs/study.md: a second `cluster init` keeps revocations, and versions continue.
- **Symptom:** The command reports success. The cluster begins at version 0 again, and a site that this directory revoked downloads the
  model.
- **Cause:** Release 0.1.0 ignores `Genesis::previous_study`, which alone carries the accounts' states. `import_next_model` in
  crates/client/src/admin/study.rs checks neither the nodes' level nor the resulting first version, and `initialize_cluster` in
  crates/provision/src/deployment.rs takes version 0 for a first creation.
- **Script:** tests/known_bugs/operations/second_init_on_first_release_revives_site.py.
- **Fix:** The command reads the status first, and refuses to continue if a node runs release 0.1.0.
- **Cost:** One status request, which takes about a second on empty nodes.
- **Test:** Case XC3.
