"""Two replicas that cannot write block every submission, but the gauge of MoefedStripesWithoutMajority stays 0.

With `--control` the stores stay writable.
"""

import re
import tomllib

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2)
if not harness.IS_CONTROL:
    for node in cluster.nodes[1:]:
        store_directory = node.data_directory / "store"
        harness.run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
receipt = cluster.submit_deltas("s0", [0], timeout=12)
cluster.print_status()
cluster.tokens["auditor"] = tomllib.loads(next(cluster.directory.rglob("admin.toml")).read_text())["auditor_token"]
gauge_values = []
for node in cluster.nodes:
    status, body = cluster.send_request(node, "GET", "/metrics", "auditor")
    assert status == 200, body
    gauges = dict(re.findall(r"^moefed_(\w+) (\S+)$", body.decode(), re.MULTILINE))
    print({name: gauges[name] for name in ("ready", "ledger_disk_full", "disk_unreserved_bytes", "store_bytes")})
    gauge_values.append(float(gauges["stripes_without_majority"]))
harness.exit_with_result(
    "error" in receipt and not any(gauge_values),
    f"a submission gets {receipt.get('status', receipt)}, and moefed_stripes_without_majority is {gauge_values}",
)
