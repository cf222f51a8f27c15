# G26: a proxy's 404 ended a command

**Found by.** A model, as tester of the clients.

**Symptom.** The kit's other address was never tried.

**Cause.** A proxy's 4xx was final, except for 408 and 429.

**Fix.** Its 404 is retried like a 503. Its other refusals, except 413, are final only after further addresses have been
tried.

**Test.** `client_error_of_a_proxy_fails_over` in crates/client/tests/simulated/stored_state.rs.
