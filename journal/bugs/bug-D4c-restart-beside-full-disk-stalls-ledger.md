# D4c: A restart beside a full disk left the ledger without a leader

Found by a model, as tester. It showed in 2 of 33 rolling upgrades, and as QA11.

**Cause.** A restarted voter needs a report from every voter. The full node built its report on Raft's core task, which
waited to write a new ballot.

**Fix.** That node then reports from its storage. Unless it leads, it omits unflushed entries, as the recovery model
does, because no candidate may have them. A full node that still runs 0.3.0 does not answer: upgrade it first.

**Test.** `storage::voters_restart_in_turn_beside_a_voter_with_a_full_disk`.
