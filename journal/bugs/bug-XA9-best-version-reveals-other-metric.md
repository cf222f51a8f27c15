# XA9: The best version in a site's answer reveals another site's metric

**Found by.** A model, as tester.

**Promise.** SEC-03, OPS-26: a site cannot read another's metrics, and sees only final means of three reporters.

**Symptom.** Only s3 has reported an open version. Site s4 replaces its own report 14 times, and observes whether `GET /v1/evaluations`
still has `best`. Given the record count of s3, the threshold gives its value, 1.370. By reading, if both sites also reported the best
version, it gives the other's change times its count.

**Cause.** `list_evaluations` in `crates/server/src/api/evaluations.rs` selects among the open versions too, and `restrict_to_site` removes
`best` if an open one leads. That absence depends on reports that can still change.

**Script.** `tests/known_bugs/nodes/best_version_reveals_other_metric.py`.

**Fix.** A site gets the best of the versions whose metrics are final, whatever the open ones have. It got none while an open one led.
