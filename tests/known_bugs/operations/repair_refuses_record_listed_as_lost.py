"""After the restore of a backup that lists a record under `lost_records`, `backup repair` refuses its intact copy.

The record is lost through the restore of a damaged backup. With --control the repair precedes the second restore.
"""

import shutil

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
sites, marker = cluster.open_sites(1), b"marked_metric"
sites[0].report_metrics({marker.decode(): 0.25}, version=0, record_count=100)
for _ in range(6):
    cluster.run_round(sites)
cluster.run_command("backup", "create", "backups/1", check=True)
shutil.copytree(cluster.directory / "backups/1", cluster.directory / "offsite/1")
archive_path = cluster.directory / "backups/1/archive"
archive_path.write_bytes(archive_path.read_bytes().replace(marker, marker.upper()))
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backups/1", check=True)
assert cluster.request_json("backup", "create", "backups/2")["lost_records"] == ["metrics-0"]
if not IS_CONTROL:
    cluster.wipe_nodes()
    cluster.print_command("backup", "restore", "backups/2")
print(cluster.get_status()["problems"])
cluster.print_command("backup", "repair", "offsite/1")
result = cluster.print_command("metrics", "--version", 0)
report_result(result.returncode, f"after the repair, `metrics --version 0` exits with {result.returncode}")
