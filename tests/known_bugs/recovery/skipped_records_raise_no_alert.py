"""UL3: the gauge of MoefedArchiveRecordsLost stays 0 after a restore that skipped damaged records."""

import re
import shutil
import tomllib

from harness import Cluster, enter_namespaces, exit_with_result, wait_until

cluster = Cluster(enter_namespaces(), expert_count=2, expert_bytes=1024)
cluster.tokens["auditor"] = tomllib.loads(next(cluster.directory.rglob("admin.toml")).read_text())["auditor_token"]


def read_lost_count():
    status, body = cluster.send_request(cluster.nodes[0], "GET", "/metrics", "auditor", timeout=30)
    assert status == 200, body
    return float(re.search(r"^moefed_archive_lost_records (\S+)$", body.decode(), re.MULTILINE)[1])


intact_directory, damaged_directory = cluster.directory / "intact", cluster.directory / "damaged"
cluster.require_command("backup", "create", str(intact_directory))
(shutil.copytree(intact_directory, damaged_directory) / "archive").write_bytes(b"")
cluster.wipe_nodes()
cluster.require_command("backup", "restore", str(damaged_directory))
is_reported = wait_until(lambda: read_lost_count() > 0, 10)
cluster.require_command("backup", "repair", str(intact_directory))
assert wait_until(lambda: read_lost_count() == 0, 20)
exit_with_result(not is_reported, f"the gauge counts the skipped records: {bool(is_reported)}")
