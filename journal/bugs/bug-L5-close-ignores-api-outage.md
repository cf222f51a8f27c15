# L5: the close does not wait for nodes that only sites have lost

- **Found by** a model, as developer.
- **Symptom.** If the API ports are unreachable at the deadline and the peer ports work, a site that began on time is deferred.
- **Cause.** The nodes detected outages only from their peer links, so this one looked like a slow site.
- **Fix.** The leader requests `/healthz` at another node's API address twice a second, and at all of them if that one is silent. If none
  answers and no chunk is stored meanwhile, the time counts as an outage. The nodes may lack a route to those addresses, so an
  address must have answered this node within one period and `max_close_delay`. [L5c](bug-L5c-new-leader-misses-api-outage.md)
  extends this to a new leader.
- **Cost.** If the nodes lose that route for good while sites keep theirs, up to two closes wait for absent sites.
- **What remains.** A firewall, proxy or load balancer that only sites pass leaves no evidence on the nodes. Such an outage looks
  exactly like a site that stops sending, which must not delay a close (P9).
- **Tests.** Case L5, and `api_addresses_that_only_the_nodes_have_lost_stop_delaying_the_close` in
  crates/server/tests/simulated/close_delay.rs.
- **Related leads.** Two sites that continued alone at 100 times the learning rate lost one round on 0.3.0, not the reported
  eight. A stall of `availability 5 mixed` under a 0.1.0 leader was not checked.
