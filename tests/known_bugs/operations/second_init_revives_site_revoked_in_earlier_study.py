"""A second `cluster init` reactivates a site that this directory has just listed as revoked.

Another directory revoked it under release 0.3.0, in the study before the current one. With --control it does so in the
current study.
"""

import shutil

from harness import (
    IS_CONTROL,
    PREVIOUS_BINARY,
    Cluster,
    create_directory,
    report_result,
    start_next_study,
    upgrade_cluster,
)

cluster = Cluster(binary=PREVIOUS_BINARY)
other_directory = create_directory()
for name in ("admin.toml", "ca.pem"):
    shutil.copy(cluster.directory / name, other_directory)
if IS_CONTROL:
    start_next_study(cluster)
cluster.run_command("account", "revoke", "s0", directory=other_directory, check=True)
if not IS_CONTROL:
    start_next_study(cluster)
upgrade_cluster(cluster)
cluster.run_command("status", check=True)
assert "revoked" in cluster.print_command("account", "list", check=True).text
cluster.wipe_nodes()
cluster.print_command("cluster", "init", "--model", "model.safetensors", check=True)
results = [
    cluster.print_command("site", "sync", "--config", cluster.get_kit(index), "--output", f"s{index}.safetensors")
    for index in range(2)
]
assert results[1].returncode == 0
report_result(results[0].returncode == 0, f"the revoked site's download exits with {results[0].returncode}")
