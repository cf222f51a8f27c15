"""RA7: a site learns no new node during a download or an upload, although it is connected throughout (OPS-17, SITE-07).

Three nodes are added during a slow `site sync`, or with `--submit` a slow `site submit`. The three old ones are then
removed as docs/operator-guide.md describes. With `--control`, one old node stays.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness


def is_removed(node):
    status = cluster.get_status()
    return status.get("ledger_leader") and all(it["name"] != node.name for it in status["nodes"])


cluster = harness.Cluster(harness.enter_namespaces(), expert_count=64, expert_bytes=1 << 16)
old_nodes, arguments = list(cluster.nodes), ["sync", "--output=synced.safetensors", "--downlink-mbps=0.5"]
if "--submit" in sys.argv:
    cluster.write_tensors(cluster.directory / "deltas.safetensors", cluster.initial_weights)
    (cluster.directory / "tokens.json").write_text(json.dumps(dict.fromkeys(range(64), 100)))
    arguments = ["submit", "--base-version=0", "--deltas=deltas.safetensors", "--tokens=tokens.json"]
    arguments += ["--encoding=raw", "--uplink-mbps=0.5"]
with ThreadPoolExecutor(1) as executor:
    command = executor.submit(
        cluster.run_command, "site", *arguments, "--config=sites/s0.toml", "--timeout=15s", timeout=110
    )
    time.sleep(5)
    for _ in old_nodes:
        (new_node := cluster.create_node()).start_process()
        cluster.require_command("cluster", "add-node", new_node.name)
    time.sleep(10)
    for node in old_nodes[int(harness.IS_CONTROL) :]:
        cluster.require_command("cluster", "remove-node", node.name)
        assert harness.wait_until(lambda node=node: is_removed(node), 40), f"{node.name} is still listed"
        node.kill_process()
        time.sleep(2)
    assert not command.done(), f"the command ended before the last removal: {command.result()}"
    exit_status, output = command.result()
assert exit_status is not None, output
harness.exit_with_result(exit_status != 0, f"site {arguments[0]} has exit status {exit_status}: {output}")
