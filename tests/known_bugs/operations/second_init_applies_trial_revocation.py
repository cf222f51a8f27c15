"""XC9: a second `cluster init` revokes an active site that an earlier release revoked in a trial cluster.

With --control the next study starts from a backup.
"""

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result, start_next_study, upgrade_cluster


def get_site_state():
    return next(it["state"] for it in cluster.request_json("account", "list")["accounts"] if it["name"] == "s0")


cluster = Cluster(binary=PREVIOUS_BINARY)
cluster.run_command("account", "revoke", "s0", check=True)
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
upgrade_cluster(cluster)
assert get_site_state() == "active"
if IS_CONTROL:
    start_next_study(cluster)
else:
    cluster.wipe_nodes()
    cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
state = get_site_state()
report_result(state != "active", f"the active site is {state} in the next study")
