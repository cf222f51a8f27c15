# TA7b: A stalled publication that a new leader commits shortens the next round

Fixed in release 0.4.0: see [period-start.md](../period-start.md). The rest describes release 0.3.1.

**Found by.** A model, as developer. The remainder of TA7.

**Symptom.** As in TA7, if the leader also changes during the stall. By reading, a second stall during `ExtendDeadline` acts alike.

**Cause.** `run_rounds` in `crates/server/src/controller/rounds.rs` extends the deadline only after a publication of its own term.

**Not fixed.** A new leader does not know when the version became visible. Two designs were considered, and neither was implemented. An
extension after every election would let repeated elections postpone a close indefinitely. Each node's time of applying the entry is too
late on a node that restarted or lagged.

**Script.** `tests/known_bugs/nodes/stalled_publication_with_new_leader.py`.
