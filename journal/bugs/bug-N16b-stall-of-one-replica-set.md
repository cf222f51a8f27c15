# N16b: stalls of one replica set caused a byte limit

- **Found by** a model, as developer of the fix of [N16](bug-N16-false-byte-limit.md).
- **Symptom.** On six nodes, disk stalls of one set in a round of 1 MB limited each site to 89 kB, and the plan asked for three more nodes.
- **Cause.** A wait counted as a stall only if no node stored any chunk, so the other set's chunks turned it into saturation.
- **Fix.** Nodes also count the bytes that they stored after a wait of over 200 ms. Only those show that a queue advances.
- **Tests.** Case N16b, and `one_replica_set_causes_a_byte_limit_only_if_its_queue_advances` in crates/server/src/load/plan.rs.
- **Cost.** A new optional field in the nodes' reports. A slow ledger beside timely chunks no longer counts as saturation. The
  measurements of docs/load.md were not repeated.
