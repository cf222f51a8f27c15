# A10: a rotated token still wrote through a slow request

- **Found by** a model, as tester of the HTTP API.
- **Symptom.** The headers of an action were sent before a rotation and its body 5 s after it. The action added a new operator.
- **Cause.** The token was checked once, before the body. The ledger checked only the account's name and state.
- **Fix.** Every entry that a client causes in an existing cluster is wrapped in `CheckToken`, so the ledger orders it against the
  rotation. Below feature level 4 the node checks the token after a read barrier, just before it proposes. Every GET and PUT is
  checked again before its response, which covers long polls. A refused chunk may still be stored; it has the hash in a manifest
  from before the rotation.
- **Test.** `request_that_outlasts_the_rotation_of_its_token_is_refused` in crates/server/tests/simulated/access.rs.
- **Cost.** A new entry at feature level 4. Below it, one read barrier for each write.
