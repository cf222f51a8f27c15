# K1: Transient read errors deleted every copy of the model

Found by a model, as tester of the core. All weights files were gone after a short period of EIO.

**Cause.** A failed read made the record dead, and reclamation deleted its segment.

**Fix.** A damaged record counts as absent, but keeps its segment until it is replaced or released, and is read again
every 2 s.

**Test.** `damaged_stores::transient_read_errors_on_every_replica_lose_nothing`.
