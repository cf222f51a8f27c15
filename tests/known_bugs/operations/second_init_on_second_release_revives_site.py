"""TC8: a second `cluster init` by a current `moefed` on nodes of 0.2.0 revives a revoked site, and begins at version 0.

MOEFED_PREVIOUS_BINARY is release 0.2.0. With --control the emptied nodes run the current release.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

# Without a [settings] table, the request has defaults that release 0.2.0 refuses. deploy/cluster.toml has this one.
cluster = Cluster(binary=PREVIOUS_BINARY, description='[settings]\nround_duration = "15m"')
assert cluster.submit_delta(0).returncode == 0
previous_version = cluster.close_round()
cluster.print_command("account", "revoke", "s1", binary=BINARY, check=True)
cluster.binary = BINARY if IS_CONTROL else PREVIOUS_BINARY
cluster.wipe_nodes()
cluster.binary = BINARY
result = cluster.print_command("cluster", "init", "--model", "model.safetensors")
if result.returncode:
    assert "upgrade" in result.text
    report_result(False, "the command refuses the earlier nodes")
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
version, exit_status = cluster.get_status()["version"], cluster.submit_delta(1, binary=PREVIOUS_BINARY).returncode
report_result(
    states["s1"] != "revoked" or version <= previous_version,
    f"version {version} follows {previous_version}; s1 is {states['s1']}, and its submission exits with {exit_status}",
)
