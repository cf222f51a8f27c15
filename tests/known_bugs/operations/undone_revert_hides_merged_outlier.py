"""TC4: undoing a revert publishes a merged outlier again, and the status does not report it.

With --control there is no revert.
"""

from harness import IS_CONTROL, Cluster, build_tensors, report_result

cluster = Cluster(site_count=6)
*sites, faulty_site = cluster.open_sites(6)
faulty_site.submit(faulty_site.sync().version, build_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
version = cluster.run_round(sites, delta=0.001)
assert "MoefedOutlierMerged" in cluster.run_command("status").text
if not IS_CONTROL:
    cluster.print_command("model", "revert", "--version", 0, check=True)
    cluster.print_command("model", "revert", "--version", version, check=True)
assert cluster.export_model("latest")["experts.0.w"][0] > 1
is_reported = "MoefedOutlierMerged" in cluster.print_command("status", check=True).text
report_result(not is_reported, f"the latest version contains the outlier; reported: {is_reported}")
