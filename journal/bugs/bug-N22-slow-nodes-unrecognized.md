# N22: slow nodes go unrecognized

- **Found by** a model, in the review of documented limits.
- **Symptom.** With two slow replicas of three, the status names neither. See [slow-nodes.md](../slow-nodes.md) for other triggers.
- **Cause.** A replica is slow only relative to a majority that takes under 100 ms.
- **Fix.** If another node has stored a chunk within 100 ms, the sender is not the cause of a late majority. The replicas for which that
  majority still waits after 350 ms are then counted as blocking, and the status names those that two nodes report. Sites do not avoid
  them, since every majority needs one.
- **What remains.** Three slow replicas are an overload, which the load plan reports. On three nodes, two slow inbound links get one
  report each, because a node's own copy does not use its link.
- **Test.** Case N22 of tests/known_bugs.
