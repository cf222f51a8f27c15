"""OC2: the workaround of TC11, a backup with 0.3.1, fails until a round has been merged at feature level 4.

Promise: docs/merge.md, rule 7. No site loses a round to a rise of `learning_rate` in `training_config`.

A cluster of 0.3.0 is upgraded, and 0.3.1 backs it up. The rate then rises 100 times, which the restore repeats.
MOEFED_PREVIOUS_BINARY is release 0.3.0. With --control one round is merged between the upgrade and the backup.
"""

from harness import IS_CONTROL, PREVIOUS_BINARY, Cluster, build_tensors, report_result, upgrade_cluster


def count_refusals():
    tokens = dict.fromkeys(range(4), 100)
    return sum(site.submit(site.sync().version, build_tensors(0.01), tokens=tokens).round is None for site in sites)


description = "[settings]\ntraining_config = {learning_rate = 0.00001}"
cluster = Cluster(site_count=6, binary=PREVIOUS_BINARY, description=description)
for kit in map(cluster.get_kit, range(6)):
    kit.write_text(kit.read_text() + '\n[privacy]\nmode = "public"\n')
sites = cluster.open_sites(6)
for _ in range(3):
    cluster.run_round(sites, delta=0.0001)
upgrade_cluster(cluster)
if IS_CONTROL:
    cluster.run_round(sites, delta=0.0001)
cluster.run_command("backup", "create", "backup", check=True)
cluster.run_command("settings", "set", "--training-config", '{"learning_rate": 0.001}', check=True)
cluster.run_round(sites, delta=0.0001)
assert count_refusals() == 0
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
refusal_count = count_refusals()
report_result(refusal_count, f"{refusal_count} of 6 sites that use the configured rate were refused")
