"""Sites in forked processes."""

import multiprocessing
import os
import threading
import time
import warnings

import moefed
from system.harness import Cluster, create_random_tensors

SHAPE, WORKER_COUNT = (4096, 2048), 6


def test_forked_child_opens_site_while_parent_encodes():
    """Regression: a `Site` that a forked child opens itself hangs for ever if the parent was encoding at the time of
    the fork.

    A thread of the parent submits for one site, while forked workers sync other sites.
    """
    warnings.simplefilter("ignore", DeprecationWarning)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    cluster = Cluster(create_random_tensors(0, shape=SHAPE), site_count=WORKER_COUNT + 1)
    deltas = create_random_tensors(1, shape=SHAPE)

    def sync_gate(index):
        with moefed.Site(cluster.get_kit(index), timeout_seconds=5) as site:
            site.sync([]).read_gate()

    with moefed.Site(cluster.get_kit(0)) as site:
        (
            thread := threading.Thread(
                target=site.submit, args=[site.sync().version, deltas, dict.fromkeys(range(4), 100)]
            )
        ).start()
        workers = [
            multiprocessing.get_context("fork").Process(target=sync_gate, args=[index + 1])
            for index in range(WORKER_COUNT)
        ]
        for worker in workers:
            time.sleep(0.02)
            worker.start()
        thread.join()
    deadline = time.monotonic() + 30
    [worker.join(max(0, deadline - time.monotonic())) for worker in workers]
    hung_workers = [worker for worker in workers if worker.is_alive()]
    [(worker.kill(), worker.join()) for worker in hung_workers]
    assert not hung_workers, (
        f"{len(hung_workers)} of {WORKER_COUNT} workers still wait after 30 s, with timeout_seconds=5"
    )
