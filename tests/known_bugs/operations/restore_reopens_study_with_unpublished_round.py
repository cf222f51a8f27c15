"""A backup that is taken between `study finish` and the last publication restores a study that is not finished.

Two of five nodes are down, so the last round waits. With --control the backup precedes `study finish`.
"""

import json
import ssl
import time
import tomllib
import urllib.request

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster(node_count=5)
wait_until_ready(cluster)
assert cluster.submit_delta(0).returncode == 0
cluster.close_round()
assert cluster.submit_delta(0).returncode == 0
wait_until_ready(cluster)
time.sleep(2)
config = tomllib.loads((cluster.directory / "admin.toml").read_text())
request = urllib.request.Request(
    f"https://127.0.0.1:{cluster.ports['n0'][0]}/v1/cluster",
    headers={"Authorization": f"Bearer {config['operator_token']}"},
)
context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
replicas = json.load(urllib.request.urlopen(request, context=context))["stripe_replicas"][0]
cluster.stop_nodes(*(f"n{node_id}" for node_id in replicas[:2]))
time.sleep(3)

if IS_CONTROL:
    cluster.run_command("backup", "create", "backup", check=True)
cluster.print_command("study", "finish", "--timeout", "8s")
status = cluster.get_status()
assert status["is_paused"] and status["closing_round"] == 2, status
if not IS_CONTROL:
    cluster.run_command("backup", "create", "backup", check=True)

cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup")
assert "finish the study" in cluster.print_command("actions").text
result = cluster.submit_delta(1)
final_version = cluster.get_status().get("final_version")
report_result(
    final_version is None, f"final_version is {final_version}, and `site submit` exits with {result.returncode}"
)
