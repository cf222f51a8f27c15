# F18: `--timeout` ended a transfer that was moving

**Found by.** A model, as tester of the site client.

**Symptom.** Commands exited with 4 on a saturated link.

**Cause.** A queued request counted another transfer as progress only when that ended.

**Fix.** New bytes of any transfer count. An upload also gets the time that the link needs for the bytes in the site's
buffers. Cost: an upload to a silent node times out up to 30 s later.

**Test.** `transfer_that_waits_behind_a_moving_one_does_not_time_out` in crates/client/tests/simulated/stored_state.rs.
