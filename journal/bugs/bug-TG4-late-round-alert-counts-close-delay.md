# TG4: MoefedRoundLate counts the delay of the close

- **Found by** a model, by reading the code. The test reproduces it.
- **Symptom.** Under 10 s after a delayed close, `moefed_round_unpublished_seconds` is 74. The critical alert says that a closed round has
  been unpublished for over a minute.
- **Cause.** The metric counted from the deadline, and a close can wait half a period.
- **Fix.** It counts from the close. `moefed_close_to_publish_seconds` still counts from the deadline.
- **Test.** `unpublished_time_of_a_round_excludes_its_close_delay` in crates/server/tests/simulated/close_delay.rs.
- **Cost.** After a delayed close, a blocked publication raises the alert up to a minute later.
