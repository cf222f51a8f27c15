"""`moefed status` by root, as from a system cron job, silently copies no action into a user's directory.

A restore from that directory then reinstates a site that another directory revoked. With --control root owns it.
"""

import shutil
import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster = Cluster()
cluster.run_command("backup", "create", "backup", check=True)
other_directory = create_directory() / "deployment"
shutil.copytree(cluster.directory, other_directory, ignore=shutil.ignore_patterns("data"))
if not IS_CONTROL:
    subprocess.run(["chown", "-R", "65534", "admin.toml", "authority"], cwd=cluster.directory, check=True)
cluster.run_command("account", "revoke", "s0", directory=other_directory, check=True)
status = cluster.run_command("status", check=True)
print(f"standard error of `moefed status`: {status.stderr!r}")

cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
states = {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}
result = cluster.submit_delta(0)
report_result(
    states["s0"] != "revoked" and not status.stderr,
    f"s0 is {states['s0']}, and its `site submit` exits with {result.returncode}",
)
