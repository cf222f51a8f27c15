# Y1: a superseded input was submitted again under a new id

**Found by.** tests/promises, in CI: `check_resumed_ids`.

**Symptom.** One input had two ids, in 5 of 14 further histories. In each, a site had been killed in three submissions and repeated the
first. The fix of F2 introduced it.

**Cause.** `superseded` was treated as a cause that ends, so a repetition could merge an input that later ones had replaced.

**Fix.** That refusal is final again.

**Test.** crates/client/tests/simulated/stored_state.rs: `superseded_input_keeps_its_id_and_its_receipt`.
