# A5: unread responses took a node to 1.5 GB without a token

- **Found by** a model, as tester of the HTTP API.
- **Symptom.** 76 HTTP/2 connections, each with 256 unread copies of `/v1/openapi.json`, took 1,518 MB in 6 s.
- **Cause.** The description was serialized for each request, other JSON responses had no budget either, and nothing limited the
  number of open requests of a caller.
- **Fix.** The description is encoded once. Each account, and all callers without a token together, may have 2,048 open requests,
  long polls included; beyond that the owner's busiest connection closes. A site's JSON responses over 4 KiB count against its
  share of 64 MiB. The script then measured 60 MB after 200 connections.
- **Test.** `anonymous_connections_with_too_many_unread_responses_are_closed` in crates/https-server/tests/https.rs, and
  `site_that_never_reads_large_json_responses_holds_only_its_share` in crates/server/tests/simulated/overload.rs.
