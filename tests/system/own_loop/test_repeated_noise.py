"""Repeated noise."""

import contextlib

import numpy as np

import moefed
from system.harness.local_cluster import start_local_cluster
from system.harness.models import PatientClassifier
from system.own_loop.recording_proxy import start_proxy

CALL_COUNT = 9


def test_repeated_submit_sends_one_noise_sample():
    """A proxy answers 503 to the commits of the first 8 calls."""
    model = PatientClassifier(width=256)
    with start_local_cluster(model, "--backbone=shared") as cluster, start_proxy(cluster) as proxy:  # noqa: SIM117
        with moefed.Site(cluster.get_site_config(0), timeout_seconds=2) as site:
            site.sync()
            parts = *site.layout.gate.parts, *site.layout.experts[0].parts
            deltas = {part.name: np.full(part.shape, 0.001, np.float32) for part in parts}
            for call_index in range(CALL_COUNT):
                proxy.is_blocked = lambda request: "/commit" in request.path and call_index < CALL_COUNT - 1  # noqa: B023
                with contextlib.suppress(moefed.UnavailableError, moefed.InvalidInputError):
                    privacy = moefed.Privacy(clip_norm=1, noise_multiplier=0.1)
                    site.submit(0, deltas, {0: 100}, encoding="raw", privacy=privacy, records={0: 100})
            print("receipts:", [(str(it.status), str(it.reason)) for it in site.list_receipts()])
    bodies = {it.body for it in proxy.requests if it.method == "PUT" and it.path.split("?")[0].endswith("/chunks/1")}
    samples = np.stack([np.frombuffer(body, "<f4", int.from_bytes(body[2:6], "little"), offset=10) for body in bodies])
    print(
        f"{len(samples)} distinct noise samples; deviation of one {samples[0].std():.4f}, of their mean"
        f" {samples.mean(0).std():.4f}"
    )
    assert len(samples) <= 1
