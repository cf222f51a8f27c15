# N31: two diagnostics mislead

- **Found by** a model, in the review of documented limits.
- **Symptom.** A site is `stalled` as soon as the only node that it uploaded to fails. An empty node that cannot resolve its peers
  stays in "catching up" and logs no cause.
- **Cause.** For the first: only the node that received a request records the activity, and nodes that do not answer are ignored.
- **Fix.** A node that does not answer counts as having received nothing only once it has been down for 60 s. A restarted node, which
  has lost its record, reports none for its first 60 s. For the second symptom, recovery already logs each peer that does not answer,
  with the error (by reading).
- **Tests.** Case N31, and `upload_is_stalled_only_60_seconds_after_its_node_crashed_or_restarted` in
  crates/server/tests/simulated/monitoring.rs.
