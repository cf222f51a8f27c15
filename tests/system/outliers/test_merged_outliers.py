"""The report of an outlier that a version contains."""

from system.harness import Cluster, create_constant_tensors


def test_restore_keeps_reporting_a_merged_outlier():
    """The restored weights contain it."""
    cluster = Cluster(site_count=6)
    *sites, faulty_site = cluster.open_sites(6)
    faulty_site.submit(faulty_site.sync().version, create_constant_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
    cluster.run_round(sites, delta=0.001)
    assert "MoefedOutlierMerged" in cluster.run_command("status").text
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.wait_until_ready()
    assert cluster.export_model("latest")["experts.0.w"][0] > 1
    is_reported = "MoefedOutlierMerged" in cluster.run_command("status").text
    assert is_reported, f"the latest version contains the outlier; reported: {is_reported}"


def test_undone_revert_reports_the_merged_outlier_again():
    """The republished weights contain it."""
    cluster = Cluster(site_count=6)
    *sites, faulty_site = cluster.open_sites(6)
    faulty_site.submit(faulty_site.sync().version, create_constant_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
    version = cluster.run_round(sites, delta=0.001)
    assert "MoefedOutlierMerged" in cluster.run_command("status").text
    cluster.run_command("model", "revert", "--version", 0, check=True)
    cluster.run_command("model", "revert", "--version", version, check=True)
    assert cluster.export_model("latest")["experts.0.w"][0] > 1
    is_reported = "MoefedOutlierMerged" in cluster.run_command("status", check=True).text
    assert is_reported, f"the latest version contains the outlier; reported: {is_reported}"
