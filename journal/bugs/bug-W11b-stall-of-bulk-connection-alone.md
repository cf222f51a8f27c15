# W11b: a stall of only a bulk connection delayed an upload

- **Found by** a model, as developer of the fix of [W11](bug-W11-stalled-tunnels-block-upload.md).
- **Symptom.** A request on a stalled connection through a proxy or a throttle waited for up to 255 s, if no control connection failed too.
- **Cause.** The transport sees the same silence when its ping waits behind a chunk in a proxy's buffers, and a shorter ping timeout is the
  cause of F17. The client hedged, but after up to 45 s, and to the same address on the same connection.
- **Fix.** The client tells the transport whenever it gives up on an attempt. A connection that has received nothing during that attempt
  gets no further request. Before a set's first delivery, the hedge delay assumes half of the rate of earlier rounds instead of 0.2 Mbps.
- **Limit.** A site that has never measured its uplink still waits up to 46 s, if the stall precedes its first delivery.
- **Tests.** `test_upload_leaves_a_stalled_tunnel` in tests/system/sites/test_proxies.py, and `reported_stall_replaces_...` in
  crates/https-server/tests/slow_links.rs.
