"""The default loop at a hospital's proportions: 256 experts that each take 16 s uncompressed, in a 900 s round.

The training clock is simulated, and the uplink's rate is given, so that machine load cannot decide the result.
"""

import math
from types import SimpleNamespace

import pytest
import torch
from torch import nn

import moefed.torch

EXPERT_COUNT, WIDTH = 256, 64
SECONDS_PER_BYTE = 16 / (4 * WIDTH * WIDTH)


def create_model():
    model = nn.Module()
    model.gate = nn.Linear(4, EXPERT_COUNT, bias=False)
    model.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(EXPERT_COUNT))
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.02)
    return model


@pytest.mark.parametrize(
    ("used_count", "delta_deviation", "expected_counts"),
    [(40, 4e-4, [40]), (250, 4e-4, range(25, 35)), (40, 1, range(30, 40))],
    ids=["40_experts", "token_routing", "incompressible_deltas"],
)
def test_first_upload_is_on_time_after_training_for_a_third_of_the_round(
    start_cluster, monkeypatch, used_count, delta_deviation, expected_counts
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("moefed.torch.training_round.time", clock)
    monkeypatch.setattr("moefed.torch.deadline.time", clock)
    monkeypatch.setattr("moefed.torch.deadline.REFRESH_SECONDS", math.inf)
    torch.manual_seed(0)
    model, policy = create_model(), moefed.torch.UploadPolicy(assumed_uplink_mbps=8e-6 / SECONDS_PER_BYTE)
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, policy, routing="manual") as site:
        deadline = site.client.get_round().remaining_seconds
        training_round = next(site.iterate_rounds())
        while training_round.has_time_left():
            site.record_routing(torch.arange(used_count), is_training=True)
            clock.seconds += 2
        for parameter in model.parameters():
            parameter.data += delta_deviation * torch.randn_like(parameter)
        selection = training_round.submit().selection
    assert len(selection.tokens) in expected_counts
    assert 300 < clock.seconds < deadline - SECONDS_PER_BYTE * training_round.upload.encoded_bytes


def test_uplink_is_measured_before_the_first_round(start_cluster):
    model = create_model()
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, max_downlink_mbps=200) as site:
        assert site.client.get_uplink_mbps() is None
        next(site.iterate_rounds())
        assert site.client.get_uplink_mbps() > 0
        assert 0 < site.client.get_downlink_mbps() <= 220
