"""Interrupted restores."""

import json
import shutil
import subprocess
import time

import numpy as np

from system.harness import BINARY, Cluster, create_constant_tensors, wait_until


def test_restore_completes_after_the_first_voter_loses_its_disk():
    """The first log entry was not replicated yet."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    arguments = ("backup", "restore", "backup", "--timeout", "15s")
    for _ in range(3):
        cluster.wipe_nodes()
        time.sleep(1)
        first_restore = subprocess.Popen([BINARY, *arguments], cwd=cluster.directory)
        while not any(path.stat().st_size for path in cluster.directory.glob("data/n1/data/ledger/raft-*/*")):
            assert first_restore.poll() is None, "the restore exited before n1 wrote to its log"
            time.sleep(0.002)
        cluster.stop_nodes("n0")
        shutil.rmtree(cluster.directory / "data/n0/data")
        cluster.start_nodes("n0")
        if first_restore.wait() != 0:
            cluster.stop_nodes()
            cluster.start_nodes()
            assert cluster.run_command(*arguments).returncode == 0, (
                "the restore makes no progress, also after a restart of every node"
            )


def test_status_reports_no_damage_while_a_restore_is_incomplete():
    """The restore is killed after it has created the ledger."""
    model = create_constant_tensors(0.0, size=1 << 21)
    generator = np.random.default_rng(0)
    cluster = Cluster(model={name: generator.standard_normal(tensor.shape, "f4") for name, tensor in model.items()})
    cluster.run_command("model", "pin", "--version", 0, check=True)
    (site,) = cluster.open_sites(1)
    site.submit(site.sync().version, create_constant_tensors(0.125, size=1 << 21), tokens=dict.fromkeys(range(4), 100))
    cluster.close_round()
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()

    record_path = cluster.directory / "authority/record/accounts.json"
    restore = subprocess.Popen([BINARY, "backup", "restore", "backup"], cwd=cluster.directory)
    while json.loads(record_path.read_text())["known_version"] == 0:
        assert restore.poll() is None
        time.sleep(0.001)
    restore.kill()
    assert restore.wait(60) == -9

    def list_damage_reports():
        return [problem for problem in cluster.get_status()["problems"] if "damaged" in problem]

    try:
        problems = wait_until(list_damage_reports, 25)
    except TimeoutError:
        problems = []
    cluster.run_command("status")
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.export_model(0)
    assert not problems, f"with an intact backup and new disks, the status reports {problems}"
