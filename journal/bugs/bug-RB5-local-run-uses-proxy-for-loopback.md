# RB5: `moefed demo` and `moefed run` send loopback requests to `HTTPS_PROXY`

**Found by.** A model, as tester of the clients.

**Symptom.** With a proxy that cannot reach this machine's loopback interface, and no `NO_PROXY`, both commands show no cause for
2 minutes and then fail. The error advises to allow the `CONNECT` at the proxy, and does not mention `NO_PROXY`.

**Promise.** SETUP-02 and SETUP-06: the README's and the local study's commands run as written.

**Cause, by reading.** `create_transport` in crates/client/src/connection/mod.rs always sets `use_proxy_environment`, also for the nodes that the
command itself has started.

**Script.** tests/known_bugs/sites/local_run_uses_proxy_for_loopback.py.

**Fix.** A process that starts a local cluster adds 127.0.0.1 to the exceptions of its transports, and passes them to its site processes in
`NO_PROXY`. Any other process follows its own environment.

**Regression test.** `demo_and_its_sites_use_no_proxy_for_the_local_cluster` in crates/cli/tests/end_to_end/proxies.rs.
