"""One stripe of a pinned version is damaged on every replica, and no backup of the intact latest version succeeds.

With --control the damaged version is not pinned.
"""

import time

import numpy as np
from harness import IS_CONTROL, Cluster, build_tensors, report_result, wait_until, wait_until_ready

weights = np.random.default_rng(0).standard_normal(64).astype("f4")
cluster = Cluster(model=build_tensors(0.0) | {"experts.3.w": weights})
if not IS_CONTROL:
    cluster.run_command("model", "pin", "--version", 0, check=True)
sites = cluster.open_sites(2)
for _ in range(3):
    latest_version = cluster.run_round(sites)
time.sleep(1)
marker = weights.tobytes()[:16]
for should_damage in (False, True):  # The first restart seals the segments.
    cluster.stop_nodes()
    for path in (cluster.directory / "data").glob("*/store/*.weights"):
        if should_damage and (offset := path.read_bytes().find(marker)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(len(marker)))
    cluster.start_nodes()
    wait_until_ready(cluster)
print(wait_until(lambda: [problem for problem in cluster.get_status()["problems"] if "every replica" in problem], 45))
cluster.export_model(latest_version)
result = cluster.print_command("backup", "create", "backup", "--timeout", "15s")
verification = cluster.print_command("backup", "verify", "backup")
if verification.returncode:
    report_result(
        True, f"`backup create` exits with {result.returncode}, and `backup verify` with {verification.returncode}"
    )
cluster.wipe_nodes()
lost_versions = cluster.request_json("backup", "restore", "backup").get("lost_versions")
report_result(lost_versions != ([] if IS_CONTROL else [0]), f"the restore's lost_versions is {lost_versions}")
