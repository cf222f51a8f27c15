"""PD5: after the restore of a backup by 0.3.0 with a `learning_rate` that no round used, an outlier is merged.

The operator lowers the rate 100 times and corrects it within one round, and the backup is created in between.
MOEFED_PREVIOUS_BINARY is release 0.3.0. With --control the current release creates the backup.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, build_tensors, report_result

cluster = Cluster(site_count=6, description="[settings]\ntraining_config = {learning_rate = 0.001}")
sites = cluster.open_sites(6)
for _ in range(3):
    cluster.run_round(sites, delta=0.001)
cluster.run_command("settings", "set", "--training-config", '{"learning_rate": 0.00001}', check=True)
cluster.run_command("backup", "create", "backup", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY, check=True)
cluster.run_command("settings", "set", "--training-config", '{"learning_rate": 0.001}', check=True)
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
receipt = sites[0].submit(sites[0].sync().version, build_tensors(2.0), tokens=dict.fromkeys(range(4), 100))
cluster.run_round(sites[1:], delta=0.001)
problems = [problem for problem in cluster.get_status()["problems"] if "outlier" in problem]
report_result(receipt.round is not None, f"2,000 times the usual delta is {receipt.status}; problems: {problems}")
