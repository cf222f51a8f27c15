"""TC11: after the restore of a backup by 0.3.0 repeats a rise of `learning_rate`, a third of the sites are outliers.

MOEFED_PREVIOUS_BINARY is release 0.3.0. With --control the current release creates the backup.
"""

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, build_tensors, report_result


def count_refusals():
    tokens = dict.fromkeys(range(4), 100)
    return sum(site.submit(site.sync().version, build_tensors(0.01), tokens=tokens).round is None for site in sites)


cluster = Cluster(site_count=6, description="[settings]\ntraining_config = {learning_rate = 0.00001}")
sites = cluster.open_sites(6)
for _ in range(3):
    cluster.run_round(sites, delta=0.0001)
cluster.run_command("backup", "create", "backup", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY, check=True)
cluster.run_command("settings", "set", "--training-config", '{"learning_rate": 0.001}', check=True)
cluster.run_round(sites, delta=0.0001)
assert count_refusals() == 0
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
refusal_count = count_refusals()
report_result(refusal_count, f"{refusal_count} of 6 sites that use the configured rate were refused")
