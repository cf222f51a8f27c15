# W11: stalled proxy tunnels blocked uploads

**Found by.** A model, as tester of the fixes of the site's client.

**Symptom.** After a proxy's tunnels had stopped forwarding without closing, an upload was still waiting after 45 s,
although new tunnels worked. The fix of F17 introduced it.

**Cause.** A bulk connection through a proxy or a throttle has a ping timeout of 240 s, and retries reused it.

**Fix.** After 22.5 s without received data, such a connection is replaced if it is idle. Its requests in flight fail if a
control connection's ping has timed out during that silence. Cost:
a control connection's timeout can restart chunks that wait in a proxy's buffers.

**Limits.** If only a bulk connection stalls, and it gets a request within 22.5 s, it is still kept for up to 255 s.
Using another connection for every request during a silence was tried. F17's script fails intermittently either way, so its cost is unknown.

**Tests.** `stalled_bulk_connection_fails_with_the_control_connection` and `stalled_bulk_connection_is_not_reused` in
crates/https-server/tests/slow_links.rs.
