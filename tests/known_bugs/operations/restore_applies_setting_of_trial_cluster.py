"""OC8: a restore repeats the settings of a trial cluster of 0.3.0, although they precede the backup.

Promise: OPS-01, OPS-07. A backup holds the settings, and a restore repeats only the actions that followed it.

MOEFED_PREVIOUS_BINARY, release 0.3.0, runs the trial, creates the cluster again and backs it up. The restore is the
current release's first command. With --control the trial changes no setting.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster(binary=PREVIOUS_BINARY)
if not IS_CONTROL:
    cluster.run_command("settings", "set", "--round-duration", "5s", check=True)
cluster.wipe_nodes()
cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
expected_duration = cluster.request_json("settings", "show")["round_duration"]
cluster.run_command("backup", "create", "backup", check=True)
cluster.binary = BINARY
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
duration = cluster.request_json("settings", "show")["round_duration"]
report_result(duration != expected_duration, f"round_duration is {duration}, expected {expected_duration}")
