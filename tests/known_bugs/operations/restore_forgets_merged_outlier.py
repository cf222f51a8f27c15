"""XC11: a restore publishes weights that contain a merged outlier, and no longer reports it.

With --control the nodes restart with their disks instead.
"""

from harness import IS_CONTROL, Cluster, build_tensors, report_result, wait_until_ready

cluster = Cluster(site_count=6)
*sites, faulty_site = cluster.open_sites(6)
faulty_site.submit(faulty_site.sync().version, build_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
cluster.run_round(sites, delta=0.001)
assert "MoefedOutlierMerged" in cluster.run_command("status").text
cluster.run_command("backup", "create", "backup", check=True)
if IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_nodes()
else:
    cluster.wipe_nodes()
    cluster.print_command("backup", "restore", "backup", check=True)
wait_until_ready(cluster)
assert cluster.export_model("latest")["experts.0.w"][0] > 1
is_reported = "MoefedOutlierMerged" in cluster.print_command("status").text
report_result(not is_reported, f"the latest version contains the outlier; reported: {is_reported}")
