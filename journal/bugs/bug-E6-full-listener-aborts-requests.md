# E6: a full listener aborted requests, and nothing reported the limit

- **Found by** a model, as tester of the fixes of A5 and A14, which caused it.
- **Symptom.** With eight sites of 30 HTTP/1.1 requests each and a limit of 192, 49 requests lost their connections without a 429.
- **Cause.** The listener evicted busy connections of any owner with over 20, and then did not count as full.
- **Fix.** It evicts a busy connection only if its owner has over a quarter of all. Otherwise sites get a 429, which the status
  reports. The log names the limit in both cases.
- **Test.** `full_listener_closes_a_busy_connection_only_of_an_owner_with_over_a_quarter` in
  crates/https-server/src/connections.rs.
