# K11: a duration of 2^64 seconds panicked a request

- **Found by** models, as testers of the API and of the core.
- **Symptom.** A setting of `18446744073709551615s 1000000000ns` got no response.
- **Cause.** humantime 2.4.0 carries nanoseconds only above one second, and `Duration::new` then overflows.
- **Fix.** Settings parse each term separately, and add the terms with a check.
- **Test.** `settings_that_a_decoder_treats_specially_are_refused_by_every_node`, and the unit test in crates/protocol/src/duration.rs.
