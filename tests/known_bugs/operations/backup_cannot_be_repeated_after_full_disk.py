"""A destination that fills between `index` and `index-copy` holds a backup that neither verifies nor can be repeated.

With --control the destination fills one page earlier, before `index`.
"""

import atexit
import mmap
import subprocess

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
cluster.run_round(cluster.open_sites(2))
cluster.run_command("backup", "create", "reference/backup", check=True)
page_counts = {
    path.name: -(-path.stat().st_size // mmap.PAGESIZE) for path in (cluster.directory / "reference/backup").iterdir()
}
# The marker of an incomplete backup takes one page.
page_count = 1 + sum(page_counts.values()) - page_counts["index-copy"] - IS_CONTROL

mount_point = cluster.directory / "destination"
mount_point.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={page_count * mmap.PAGESIZE}", "tmpfs", mount_point], check=True)
atexit.register(subprocess.run, ["umount", mount_point])
assert "No space left" in cluster.print_command("backup", "create", "destination/backup").text
subprocess.run(["mount", "-o", "remount,size=16m", mount_point], check=True)
repetition = cluster.print_command("backup", "create", "destination/backup")
verification = cluster.print_command("backup", "verify", "destination/backup")
report_result(
    verification.returncode,
    f"with free space, `backup create` exits with {repetition.returncode}, and `backup verify` with"
    f" {verification.returncode}",
)
