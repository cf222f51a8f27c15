"""XC1: the version that `moefed status` names to undo a merged outlier is released while the status still names it.

With --control the operator reverts one round earlier.
"""

import re

from harness import IS_CONTROL, Cluster, build_tensors, report_result

cluster = Cluster(site_count=6)
*sites, faulty_site = cluster.open_sites(6)
cluster.run_round(sites[:1], delta=0.001)
faulty_site.submit(faulty_site.sync().version, build_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
for _ in range(3 if IS_CONTROL else 4):
    cluster.run_round(sites, delta=0.001)
[version] = re.findall(r"moefed model revert --version (\d+)", cluster.print_command("status").text)
result = cluster.print_command("model", "revert", "--version", version)
report_result(result.returncode, f"the recommended revert to version {version} exits with {result.returncode}")
