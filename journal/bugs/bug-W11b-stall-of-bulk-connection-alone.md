# W11b: a stall of only a bulk connection delays an upload (open)

- **Found by** a model, as developer of the fix of [W11](bug-W11-stalled-tunnels-block-upload.md).
- **Symptom.** A request on a stalled connection through a proxy or a throttle waits for up to 255 s, if no control connection fails too.
- **Cause.** The transport sees the same silence when its ping waits behind a chunk in a proxy's buffers.
- **Still open.** A shorter ping timeout is the cause of F17. W11 describes the one attempt, and no further change was tried.
- **Test.** `stalled_bulk_connection_fails_without_a_timeout_of_another_connection` in crates/https-server/tests/slow_links.rs is expected
  to fail. It covers the transport, without the client's hedging.
