# SF4: a probe of the leader's own API address makes a healthy cluster close late

**Found by** a tester (a model).

**Symptom.** A firewall keeps the nodes from each other's API ports, as behind a load balancer. The leader loses both followers for 1.3 s
early in a round. That round then waits the whole `max_close_delay` for an absent site, although the cluster has long been healthy.

**Broken promise.** P9 and docs/load.md: a healthy cluster closes at the deadline. Only an answer of another node starts the count.

**Cause.** The fix of L5. While all other nodes are down, `probe_api_addresses` in `api_probe.rs` probes the leader's own address, which answers.
`run_api_probes` stores that in `answered_at`, and counts the other addresses' silence as an outage for a period and `max_close_delay`.

**Script.** tests/known_bugs/recovery/own_api_address_delays_healthy_close.py

**Fix.** Only the node of a one-node cluster probes its own address.

**Test.** Case SF4 of tests/known_bugs.
