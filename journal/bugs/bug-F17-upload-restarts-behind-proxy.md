# F17: upload restarts behind proxy

**Found by.** A model, as tester of the site client.

**Symptom.** Behind a proxy at 0.6 Mbit/s, 7 MB never arrived.

**Cause.** The ping waited behind a chunk in the proxy's buffers, and timed out after 15 s. The saturated uplink also dropped probes, so
live nodes were marked as down. The proxy accepted each body at once, so a moving upload seemed silent and was hedged after 45 s.

**Fix.** A bulk connection through a proxy or a throttle has a ping timeout of 240 s; [W11](bug-W11-stalled-tunnels-block-upload.md)
describes how a stalled one is replaced sooner. A node reports an upload's progress in the new optional field `upload_idle_ms` of `GET
/v1/liveness`. While the site's uploads delay its probes, a lost probe marks no node as down. Cost: failover then waits for the cluster's
own report. The script failed 6 of 6 runs without the last two changes. With them it passed 8 of 8, each in 99 s with 7.4 MB.

**Test.** `bulk_connection_outlasts_a_ping_that_waits_in_a_buffer` in crates/https-server/tests/slow_links.rs,
crates/client/src/connection/slow_uplink_tests.rs, and case F17.

**Limits.** Nodes before 0.3.1 report no progress. Below about 0.13 Mbit/s, a chunk can still be hedged early.
