"""VB5: a backup fails for minutes after archive files were deleted on every node (docs/backup.md, lost records).

The backup must list their records under `lost_records`. With `--control` the files are truncated instead.
"""

import time

import harness

cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2)
for _ in range(30):
    cluster.publish_round(range(2))
time.sleep(2)
paths = list(cluster.directory.glob("disks/*/data/ledger/archive/*"))
assert len(paths) > 200, f"expected over 200 archive files, found {len(paths)}"
for _ in range(6):
    cluster.publish_round(range(2))
for path in paths:
    if harness.IS_CONTROL:
        path.write_bytes(b"")
    else:
        path.unlink(missing_ok=True)
started_at = time.monotonic()
exit_status, output = cluster.run_command("backup", "create", "backup", timeout=90)
harness.exit_with_result(
    exit_status != 0,
    f"the backup exited with {exit_status} after {time.monotonic() - started_at:.0f} s, and lists "
    f"{len(output.get('lost_records', []))} lost records: {output.get('error')}",
)
