"""While a restore has yet to upload a pinned version, the status calls that version damaged on every replica.

The restore is killed after it has created the ledger. With --control it runs to its end.
"""

import subprocess
import time

import numpy as np
from harness import BINARY, IS_CONTROL, Cluster, build_tensors, report_result, wait_until

model = build_tensors(0.0, size=1 << 21)
generator = np.random.default_rng(0)
cluster = Cluster(model={name: generator.standard_normal(tensor.shape, "f4") for name, tensor in model.items()})
cluster.run_command("model", "pin", "--version", 0, check=True)
(site,) = cluster.open_sites(1)
site.submit(site.sync().version, build_tensors(0.125, size=1 << 21), tokens=dict.fromkeys(range(4), 100))
cluster.close_round()
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()

history_directory = cluster.directory / "authority" / "history"
entry_count = len(list(history_directory.glob("*.json")))
restore = subprocess.Popen([BINARY, "backup", "restore", "backup"], cwd=cluster.directory)
if not IS_CONTROL:
    while len(list(history_directory.glob("*.json"))) == entry_count:
        assert restore.poll() is None
        time.sleep(0.001)
    restore.kill()
assert restore.wait(60) == (0 if IS_CONTROL else -9)


def list_damage_reports():
    return [problem for problem in cluster.get_status()["problems"] if "damaged" in problem]


try:
    problems = wait_until(list_damage_reports, 25)
except TimeoutError:
    problems = []
cluster.print_command("status")
cluster.run_command("backup", "restore", "backup", check=True)
cluster.export_model(0)
report_result(problems, f"with an intact backup and new disks, the status reports {problems}")
