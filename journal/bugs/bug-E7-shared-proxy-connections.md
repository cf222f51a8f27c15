# E7: behind an HTTP/2 proxy, one site was charged with all sites' requests

- **Found by** a model, as tester of the fixes of A5 and A14, which caused it.
- **Symptom.** Twelve requests of one site aborted about 400 long polls of other sites.
- **Cause.** All requests of a connection counted against its latest account.
- **Fix.** Each request counts against its own account, which gets a 429 beyond 1,024. Only unread responses then reach the limit
  that closes a connection.
- **Test.** `requests_on_a_shared_connection_count_against_their_own_accounts` in crates/https-server/src/connections.rs.
