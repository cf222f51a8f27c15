"""TC9: a command that the cluster refuses copies no actions, so a restore undoes a revocation that preceded it.

With --control the round has a submission, so that `round close` succeeds.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster, other_directory = Cluster(), create_directory()
for name in ("admin.toml", "ca.pem"):
    shutil.copy(cluster.directory / name, other_directory)
cluster.run_command("backup", "create", "backup", check=True)
cluster.print_command("account", "revoke", "s1", directory=other_directory, check=True)
if IS_CONTROL:
    assert cluster.submit_delta(0).returncode == 0
assert cluster.print_command("round", "close").returncode == (0 if IS_CONTROL else 3)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
report_result(states["s1"] != "revoked", f"the site that was revoked before the last command is {states['s1']}")
