"""RC4c: `backup repair` refuses a copy that was not yet final, if a backup by 0.3.0 has listed the record as lost.

The record is lost through the restore of a damaged backup. With --control this release creates the second backup.
"""

import shutil

from harness import BINARY, IS_CONTROL, PREVIOUS_BINARY, Cluster, report_result

cluster = Cluster()
sites, marker = cluster.open_sites(1), b"marked_metric"
sites[0].report_metrics({marker.decode(): 0.25}, version=0, record_count=100)
cluster.run_command("backup", "create", "intact", check=True)
archive_path = shutil.copytree(cluster.directory / "intact", cluster.directory / "damaged") / "archive"
archive_path.write_bytes(archive_path.read_bytes().replace(marker, marker.upper()))
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "damaged", check=True)
creation = cluster.request_json("backup", "create", "nightly/1", binary=BINARY if IS_CONTROL else PREVIOUS_BINARY)
assert creation["lost_records"] == ["metrics-0"], creation
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "nightly/1", check=True)
repair = cluster.print_command("backup", "repair", "intact")
result = cluster.print_command("metrics", "--version", 0)
assert result.returncode == 0 or "Still lost" in repair.text
report_result(result.returncode, f"after the repair, `metrics --version 0` exits with {result.returncode}")
