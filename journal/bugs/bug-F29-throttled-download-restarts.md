# F29: a throttled download restarted every 31 s

**Found by.** A model, as tester of the site client.

**Symptom.** With `--downlink-mbps 0.5`, no stripe arrived.

**Cause.** The node filled the TCP window, which stayed closed beyond its 30 s limit.

**Fix.** The HTTP/2 window of a throttled connection is one second of its rate.

**Test.** `throttled_download_leaves_little_in_the_socket_buffers` in crates/https-server/tests/slow_links.rs.
