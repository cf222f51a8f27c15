# XC13: the example Prometheus configuration rejects a certificate that names only the public address

- **Found by:** A model, as tester.
- **Promise:** OPS-32, docs/configuration.md: with a `public_address`, `[api_certificate]` need name only that host.
- **Symptom:** Prometheus with deploy/prometheus.yml reports a running node as down, with a host name mismatch.
- **Cause:** deploy/prometheus.yml connects to each node's own address without `server_name` in `tls_config`, and docs/operator-guide.md
  does not mention that key.
- **Script:** tests/known_bugs/operations/prometheus_rejects_public_certificate.py.
- **Fix:** The example sets `server_name` to the host of the `public_address` in deploy/cluster.toml, and the guide names that key.
- **Test:** Case XC13.
