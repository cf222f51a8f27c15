# D5: A node without space reported chunks as lost

Found by a model, as tester of disks and membership. The critical alert fired although two replicas held the chunks.

**Cause.** Repair counted a failed local write as a failed fetch.

**Fix.** The two errors are distinct. Seed 186 of the new simulation mode `--disks` then showed a node with a stalled
ledger that reported released chunks; such a node now reports none.

**Test.** `full_disks::replica_without_space_reports_no_lost_chunks` and
`replica_with_a_stalled_ledger_does_not_report_released_chunks_as_lost`.
