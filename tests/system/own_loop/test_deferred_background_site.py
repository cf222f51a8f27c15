"""Deferred background site."""

import contextlib
import threading

import numpy as np
import torch
from torch import nn

import moefed.torch
from system.harness import wait_until
from system.harness.local_cluster import start_local_cluster
from system.harness.models import take_step

WIDTH, LAST_VERSION = 256, 14


class OneExpertModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, 2, bias=False)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
        nn.init.zeros_(self.experts[1].weight)

    def forward(self, features):
        return self.experts[1](features)


def run_punctual_site(config_path):
    with moefed.Site(config_path, timeout_seconds=5) as site, contextlib.suppress(moefed.MoefedError):
        parts, version = (*site.layout.gate.parts, *site.layout.experts[0].parts), -1
        while version < LAST_VERSION + 4:
            version = site.sync(min_version=version + 1).version
            deltas = {part.name: np.full(part.shape, 0.01, np.float32) for part in parts}
            site.submit(version, deltas, {0: 256}, records={0: 256})


def test_always_deferred_background_site_converges():
    """The site alone trains expert 1, and submits after each close."""
    model, optimum, progress = OneExpertModel(), 0.1 * torch.randn(WIDTH, WIDTH), {}
    features = torch.linalg.qr(torch.randn(WIDTH, WIDTH)).Q
    with start_local_cluster(
        model, "--max-close-delay=0s", "--backbone=shared", site_count=2, round_duration="3s"
    ) as cluster:
        (thread := threading.Thread(target=run_punctual_site, args=(cluster.get_site_config(0),), daemon=True)).start()
        policy = moefed.torch.UploadPolicy(encoding="lossless")
        with moefed.torch.Site(
            cluster.get_site_config(1), model, policy, max_uplink_mbps=2, weights_format="f32"
        ) as site:
            for training_round in site.iterate_rounds():
                version, weight = training_round.base_version, model.experts[1].weight.detach()
                progress[version] = round(float((weight * optimum).sum() / optimum.square().sum()), 2)
                if version >= LAST_VERSION:
                    break
                training_round.add_records(range(WIDTH))
                loss = (model(features) - features @ optimum.T).square().sum() / 2
                take_step(torch.optim.SGD(model.parameters(), lr=0.98), loss)
                wait_until(lambda: site.client.get_round().version > version, 30, interval=0.05)  # noqa: B023
                training_round.submit_in_background()
            print("receipts:", [str(receipt.status) for receipt in site.client.list_receipts()])
        cluster.run_command("study", "finish")
        thread.join(20)
    print("the expert by version, where 1 is the optimum:", progress)
    assert max(abs(value - 1) for version, value in progress.items() if version >= LAST_VERSION - 5) <= 0.25
