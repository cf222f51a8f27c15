# YA5: A restart makes a blocked replacement release all history

**Found by.** A model, as tester.

**Promise.** CORE-10, CORE-17, docs/runbooks.md: a move costs no history while a node that could take the stripe is down but has not failed.

**Symptom.** One of four nodes has failed, and the others lack the space to replace it. Another is down for 8 s. Version 0 and the latest
round are released, all stripes move, and the second site gets 507 in later rounds, as in VB7.

**Cause.** `choose_move` in `crates/ledger/src/planner.rs` sets `is_urgent` as soon as a second replica is down, not once that is
replaceable after 30 s. `is_awaiting_target` waits only for a node that does not hold the stripe.

**Script.** `tests/known_bugs/nodes/restart_makes_replacement_release_history.py`.

**Fix.** A second replica that is down makes the replacement urgent only after 30 s. Until then, its stripes cause no release.

**Test.** Case YA5.

**Cost.** If that replica stays down, submissions wait 30 s longer for a replacement that needs a release.
