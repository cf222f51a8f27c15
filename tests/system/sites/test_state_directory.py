"""The location and the size of a site's state directory."""

import os
import subprocess

import moefed
from system.harness import Cluster, create_directory, create_random_tensors


def test_site_keeps_state_directory_after_chdir():
    """Regression: a `Site` that was opened with a relative path, as in the documents, loses its state directory after
    `os.chdir`.
    """
    cluster, deltas = Cluster(create_random_tensors(0, scale=0.02), site_count=2), create_random_tensors(1, [0])
    os.chdir(cluster.directory / "sites")
    with moefed.Site("s0.toml") as site:
        receipt = site.submit(site.sync().version, deltas, {0: 100})
        os.chdir(create_directory())
        receipts = site.list_receipts()
        try:
            repeated = site.submit(0, deltas, {0: 100})
        except moefed.MoefedError as error:
            repeated = error
    assert (receipts, repeated) == ([receipt], receipt), (
        f"list_receipts() has {len(receipts)} of 1; the repeated submit gave {repeated!r:.120}"
    )


def test_sync_fits_documented_cache_size():
    """Regression: a state directory with 1.75 times the documented size of the cache fills at the second sync and never
    recovers.

    The state directory is a tmpfs.
    """
    SHAPE, model_bytes = (1024, 1024), 16 << 20
    size_factor = 1.75
    cluster = Cluster(create_random_tensors(0, shape=SHAPE), site_count=2)
    (state := cluster.get_state_directory(0)).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(size_factor * model_bytes)}", "tmpfs", state], check=True)
    cluster.sync_site(0, check=True)
    for version in range(2):
        cluster.submit_files(
            1, version, create_random_tensors(version + 1, shape=SHAPE), dict.fromkeys(range(4), 100), check=True
        )
        cluster.close_round()
        print("sync of all experts:", (result := cluster.sync_site(0)).stdout.strip())
    print("sync of the gate:", cluster.sync_site(0, "--experts", "").stdout.strip())
    assert not result.returncode, (
        f"the last full sync exited with {result.returncode} on a disk of {size_factor} times the model's f32 size"
    )
