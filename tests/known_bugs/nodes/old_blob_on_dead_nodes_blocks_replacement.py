"""UA14: old blobs that only dead nodes hold block their replacement, and thereby all rounds, for ever (CORE-13).

One of five nodes misses a round, and is still repairing it when the next is published. Two others are then lost for
good. The survivors have a majority of the votes, and all of the latest weights.
With `--control`, the first node misses no round.
"""

import time

import harness

EXPERTS = range(8)

cluster = harness.Cluster(harness.enter_namespaces(), node_count=5, resources={"repair_bytes_per_second": 100_000_000})
replica_ids = cluster.request_with_retry("GET", "/v1/cluster")[1]["stripe_replicas"][1]
lagging_node, *lost_nodes = (cluster.nodes[node_id] for node_id in replica_ids)
config_path = cluster.directory / "nodes" / lagging_node.name / "node.toml"
lagging_node.kill_process()
if not harness.IS_CONTROL:
    cluster.publish_round(EXPERTS, cluster.sites)
config_path.write_text(config_path.read_text().replace("100000000", "100000"))
lagging_node.start_process()
assert harness.wait_until(lambda: cluster.send_request(lagging_node, "GET", "/readyz")[0] == 200, 30)
cluster.publish_round(EXPERTS)
time.sleep(1)
for node in lost_nodes:
    node.kill_process()
cluster.require_command("settings", "set", "--replace-node-after", "4s")
cluster.require_command("model", "export", "--output", "latest.safetensors")
for node in lost_nodes:
    cluster.require_command("cluster", "remove-node", node.name)
receipt = cluster.submit_deltas("s1", EXPERTS, timeout=45)
harness.exit_with_result(
    "error" in receipt,
    f"a submission gets {receipt.get('status', receipt)}; problems: {cluster.get_status()['problems']}",
)
