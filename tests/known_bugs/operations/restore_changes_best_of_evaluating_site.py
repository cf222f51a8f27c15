"""TC10: the restore of a finished study's backup changes its best version, if the remaining reporter only evaluates.

With --control the nodes restart with their disks instead.
"""

from harness import IS_CONTROL, Cluster, report_result, wait_until_ready

cluster = Cluster(site_count=8, description='[settings]\nbest_metric = "min:loss"')
training_site, *reporters = cluster.open_sites(8)
for site in reporters:
    site.report_metrics({"loss": 5}, version=0, record_count=100)
version = cluster.run_round([training_site])
for loss in [4, 3, 2, 1, 2, 3]:
    reporters[0].report_metrics({"loss": loss}, version=version, record_count=100)
    version = cluster.run_round([training_site])
cluster.run_command("study", "finish", check=True)
expected = cluster.request_json("metrics")["best"]
cluster.run_command("backup", "create", "backup", check=True)
if IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes()
else:
    cluster.wipe_nodes()
    cluster.print_command("backup", "restore", "backup", check=True)
wait_until_ready(cluster)
best = cluster.request_json("metrics")["best"]
report_result(best != expected, f"the best version is {best}, expected {expected}")
