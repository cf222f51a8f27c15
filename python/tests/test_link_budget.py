"""The default loop at a hospital's proportions: 256 experts that each take 16 s uncompressed, in a 900 s round.

The training clock is simulated, and the uplink's rate is given, so that machine load cannot decide the result.
"""

import math
from dataclasses import replace
from types import SimpleNamespace

import pytest
import torch
from torch import nn

import moefed.torch
from plain_model import export_tensors

EXPERT_COUNT, WIDTH = 256, 64
SECONDS_PER_BYTE = 16 / (4 * WIDTH * WIDTH)


def create_model():
    model = nn.Module()
    model.gate = nn.Linear(4, EXPERT_COUNT, bias=False)
    model.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(EXPERT_COUNT))
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.02)
    return model


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("moefed.torch.loop.training_round.time", clock)
    monkeypatch.setattr("moefed.torch.loop.deadline.time", clock)
    monkeypatch.setattr("moefed.torch.loop.deadline.REFRESH_SECONDS", math.inf)
    return clock


def add_noise(training_round, model, deviation):
    training_round.create_writer(lambda: None)
    for parameter in model.parameters():
        parameter.data += deviation * torch.randn_like(parameter)


@pytest.mark.parametrize(
    ("encoding", "used_count", "delta_deviation", "expected_encoding", "expected_counts"),
    [
        pytest.param("lossless", 40, 4e-4, "lossless", [40], id="40_experts"),
        pytest.param("lossless", 250, 4e-4, "lossless", range(25, 35), id="token_routing"),
        pytest.param("lossless", 40, 1, "lossless", range(30, 40), id="incompressible_deltas"),
        pytest.param("auto", 6, 4e-4, "lossless", [6], id="auto_6_experts"),
        pytest.param("auto", 8, 1, "quantized", [8], id="auto_incompressible_deltas"),
        pytest.param("auto", 40, 4e-4, "quantized", [40], id="auto_40_experts"),
        pytest.param("auto", 250, 4e-4, "quantized", [250], id="auto_token_routing"),
    ],
)
def test_first_upload_is_on_time_after_training_for_a_third_of_the_round(
    start_cluster, clock, encoding, used_count, delta_deviation, expected_encoding, expected_counts
):
    torch.manual_seed(0)
    model = create_model()
    policy = moefed.torch.UploadPolicy(encoding=encoding, assumed_uplink_mbps=8e-6 / SECONDS_PER_BYTE)
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, policy, routing="manual") as site:
        deadline = site.client.get_round().remaining_seconds
        training_round = next(site.iterate_rounds())
        while training_round.has_time_left():
            site.record_routing(torch.arange(used_count), is_training=True)
            clock.seconds += 2
        add_noise(training_round, model, delta_deviation)
        receipt = training_round.submit()
    assert (receipt.encoding, receipt.weights_format) == (expected_encoding, "f32")
    assert len(receipt.selection.tokens) in expected_counts
    assert 300 < clock.seconds < deadline - SECONDS_PER_BYTE * training_round.upload.encoded_bytes


def run_fixed_round(site, model, training_round):
    site.record_routing(torch.arange(6), is_training=True)
    add_noise(training_round, model, 4e-4)
    return training_round.submit()


def test_small_upload_is_quantized_if_a_lossless_one_would_be_late(start_cluster, clock):
    model, policy = create_model(), moefed.torch.UploadPolicy(assumed_uplink_mbps=8e-6 / SECONDS_PER_BYTE)
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, policy, routing="manual") as site:
        training_round = next(site.iterate_rounds())
        clock.seconds += training_round._deadline.get_remaining_seconds() - 20
        receipt = run_fixed_round(site, model, training_round)
    assert (receipt.encoding, len(receipt.selection.tokens)) == ("quantized", 6)
    assert SECONDS_PER_BYTE * training_round.upload.encoded_bytes < 20


@pytest.mark.parametrize(("working_set", "slow_link_format"), [(None, "quantized"), (range(6), "f32")])
def test_download_format_follows_the_downlink(start_cluster, monkeypatch, working_set, slow_link_format):
    cluster = start_cluster(model := create_model())
    slow_mbps = 5 * 8e-6 / SECONDS_PER_BYTE
    with moefed.torch.Site(cluster.get_site_config(0), model, routing="manual", working_set=working_set) as site:
        for downlink_mbps, expected_format in ((1000, "f32"), (slow_mbps, slow_link_format), (1000, "f32")):
            monkeypatch.setattr(moefed.Site, "get_downlink_mbps", lambda _, rate=downlink_mbps: rate)
            training_round = next(site.iterate_rounds())
            published = export_tensors(cluster, training_round.base_version)["experts.0.weight"]
            assert torch.equal(model.experts[0].weight, published) == (expected_format == "f32")
            receipt = run_fixed_round(site, model, training_round)
            assert (receipt.encoding, receipt.weights_format) == ("lossless", expected_format)
            cluster.close_round()


def test_transfers_are_planned_as_lossless_below_feature_level_2(start_cluster, monkeypatch):
    parse_round = moefed.RoundInfo.from_json
    monkeypatch.setattr(moefed.RoundInfo, "from_json", lambda text: replace(parse_round(text), feature_level=1))
    monkeypatch.setattr(moefed.Site, "get_downlink_mbps", lambda _: 8e-6 / SECONDS_PER_BYTE)
    model, policy = create_model(), moefed.torch.UploadPolicy(assumed_uplink_mbps=4e-7 / SECONDS_PER_BYTE)
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, policy, routing="manual") as site:
        receipt = run_fixed_round(site, model, next(site.iterate_rounds()))
    assert (receipt.encoding, receipt.weights_format) == ("lossless", "f32")
    assert len(receipt.selection.tokens) <= 4


def test_site_follows_the_clusters_schedule_and_byte_budget(start_cluster, clock, monkeypatch):
    parse_round, schedule = (
        moefed.RoundInfo.from_json,
        {"finish_before_deadline_seconds": 200, "max_upload_bytes": 40_000},
    )
    monkeypatch.setattr(moefed.RoundInfo, "from_json", lambda text: replace(parse_round(text), **schedule))
    model, policy = create_model(), moefed.torch.UploadPolicy(assumed_uplink_mbps=8e-6 / SECONDS_PER_BYTE)
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, policy, routing="manual") as site:
        training_round = next(site.iterate_rounds())
        deadline = training_round._deadline.get_remaining_seconds()
        while training_round.has_time_left():
            site.record_routing(torch.arange(40), is_training=True)
            clock.seconds += 2
        add_noise(training_round, model, 4e-4)
        selection = training_round.submit().selection
    assert selection.tokens.keys() | selection.carried_tokens.keys() == set(range(40))
    assert 32_000 < training_round.upload.encoded_bytes < 41_000
    assert 195 < deadline - clock.seconds - SECONDS_PER_BYTE * training_round.upload.encoded_bytes < 215


def test_uplink_is_measured_before_the_first_round(start_cluster):
    model = create_model()
    with moefed.torch.Site(start_cluster(model).get_site_config(0), model, max_downlink_mbps=200) as site:
        assert site.client.get_uplink_mbps() is None
        next(site.iterate_rounds())
        assert site.client.get_uplink_mbps() > 0
        assert 0 < site.client.get_downlink_mbps() <= 220
