"""Rounds, deadlines, upload selection, background uploads and crashes."""

import math
import os
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch

import moefed
import moefed.torch
from moefed import Status
from moefed.torch import UploadPolicy
from plain_model import TIMEOUT_SECONDS, create_batch, create_plain_model, export_tensors, run_training_step, wait_until

WIDE_HIDDEN_WIDTH = 4096
"""Gives each expert 280 kB, which a throttled link takes noticeable time to carry."""


def test_sole_contributor_publishes_its_trained_experts_and_no_others(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round, choices in zip(site.iterate_rounds(), ([1, 1, 3], [3, 4]), strict=False):
            expected = export_tensors(cluster, training_round.base_version)
            run_training_step(model, choices)
            for name, tensor in model.state_dict().items():
                if name.startswith("gate"):
                    expected[name][choices] = tensor[choices]
                elif int(name.split(".")[1]) in choices:
                    expected[name] = tensor.clone()
            receipt = training_round.submit()
            assert (receipt.status, set(receipt.selection.tokens)) == (Status.ACCEPTED, set(choices))
            assert training_round.submit() == receipt
            torch.testing.assert_close(export_tensors(cluster, cluster.close_round()), expected, rtol=0, atol=1e-7)
        assert site.load_latest() == 2
        torch.testing.assert_close(model.state_dict(), export_tensors(cluster, 2), rtol=0, atol=0)
        with pytest.raises(moefed.InvalidInputError, match="replaced by a later load"):
            later_round = next(site.iterate_rounds())
            site.load_latest()
            later_round.submit()


@pytest.mark.parametrize(
    ("policy", "expected_tokens"),
    [
        (UploadPolicy(max_experts=2), {4: 3, 1: 2}),
        (UploadPolicy(max_experts=2, excluded_experts=[4]), {1: 2, 2: 2}),
        # The gate has 216 bytes and an expert 1,120, and the link carries 1,000 bytes a second.
        (UploadPolicy(max_upload_seconds=3.6, assumed_uplink_mbps=0.008, encoding="raw"), {4: 3, 1: 2, 2: 2}),
        (UploadPolicy(max_upload_seconds=0.1, assumed_uplink_mbps=0.008), {4: 3}),
    ],
)
def test_upload_limits_keep_the_most_used_experts(cluster, model, caplog, policy, expected_tokens):
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(model, [0, 1, 1, 2, 2, 4, 4, 4])
        selection = training_round.submit().selection
    assert selection.tokens == expected_tokens
    assert selection.tokens | selection.carried_tokens | selection.omitted_tokens == {0: 1, 1: 2, 2: 2, 4: 3}
    assert selection.omitted_tokens.keys() == set(policy.excluded_experts)
    assert (str(selection.omitted_tokens) in caplog.text) == bool(policy.excluded_experts)
    base, merged = export_tensors(cluster, 0), export_tensors(cluster, cluster.close_round())
    changed_names = [name for name in base if name.startswith("experts") and not torch.equal(base[name], merged[name])]
    assert {int(name.split(".")[1]) for name in changed_names} == expected_tokens.keys()


def test_experts_take_turns_by_their_tokens_since_their_last_upload(cluster, model):
    turns = []
    for _ in range(6):
        with moefed.torch.Site(cluster.get_site_config(0), model, UploadPolicy(max_experts=1)) as site:
            training_round = next(site.iterate_rounds())
            run_training_step(model, [0] * 2 + [1] * 5 + [2] * 7)
            turns += training_round.submit().selection.tokens.items()
        cluster.close_round()
    assert turns == [(2, 7), (1, 5), (2, 7), (1, 5), (2, 7), (0, 2)]


def test_damaged_cache_does_not_lose_the_training(cluster, model):
    config = cluster.get_site_config(0)
    with moefed.torch.Site(config, model) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(model, [2])
        paths = list((config.parent / tomllib.loads(config.read_text())["state_directory"]).glob("cache*/*"))
        assert paths
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        assert training_round.submit().status == Status.ACCEPTED
    merged = export_tensors(cluster, cluster.close_round())
    torch.testing.assert_close(merged["experts.2.0.weight"], model.experts[2][0].weight.data)


def test_round_without_training_cannot_be_submitted(cluster, model):
    with (
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
        pytest.raises(moefed.InvalidInputError, match="no expert has tokens"),
    ):
        next(site.iterate_rounds()).submit()


def test_expert_with_a_zero_delta_has_no_weight_in_the_merge(cluster):
    trained_weights = []
    for site_index, choices in enumerate(([1], [0] + [1] * 9)):
        model = create_plain_model(seed=1)
        with moefed.torch.Site(cluster.get_site_config(site_index), model) as site:
            training_round = next(site.iterate_rounds())
            model(*create_batch(choices)).sum().backward()
            weight = model.experts[choices[0]][0].weight
            training_round.create_writer(lambda: None)
            weight.data -= weight.grad
            trained_weights.append(weight.data)
            selection = training_round.submit().selection
    assert (selection.tokens, selection.unchanged_tokens) == ({0: 1}, {1: 9})
    torch.testing.assert_close(export_tensors(cluster, cluster.close_round())["experts.1.0.weight"], trained_weights[0])


def test_site_that_is_ready_at_the_end_of_a_round_waits_for_the_next(cluster, model, monkeypatch):
    other_model = create_plain_model(seed=2)
    with moefed.torch.Site(cluster.get_site_config(1), other_model) as other_site:
        other_round = next(other_site.iterate_rounds())
        run_training_step(other_model, [0])
        other_round.submit()
    monkeypatch.setattr("moefed.torch.loop.session.MIN_REMAINING_SHARE", 1.1)
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: cluster.close_round())
    monkeypatch.setattr("moefed.torch.loop.deadline.time", clock)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        assert next(site.iterate_rounds()).base_version == 1


def test_time_left_reserves_the_link_time_of_the_trained_experts(cluster, model):
    # At 2.5 bytes a second, the gate and one expert take 534 s of the 900 s round, and two experts 982 s.
    policy = UploadPolicy(assumed_uplink_mbps=2e-5, encoding="raw", max_upload_seconds=1000)
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        training_round = next(site.iterate_rounds())
        assert training_round.has_time_left()
        run_training_step(model, [0])
        assert training_round.has_time_left()
        run_training_step(model, [1])
        assert not training_round.has_time_left()
        assert training_round.has_time_left(background=True)


def test_estimate_uses_the_measured_link_rate_after_an_upload(start_cluster):
    model = create_plain_model(seed=0, hidden_width=WIDE_HIDDEN_WIDTH)
    policy = UploadPolicy(assumed_uplink_mbps=1e-5, encoding="raw")
    cluster = start_cluster(model)
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        for training_round in site.iterate_rounds(2):
            run_training_step(model, list(range(6)))
            selection = training_round.get_selection()
            uplink_mbps = site.client.get_uplink_mbps() if training_round.base_version else 1e-5
            assert selection.link_seconds == pytest.approx(8e-6 * selection.delta_bytes / uplink_mbps, rel=0.01)
            training_round.submit()
            cluster.close_round()


def test_training_ends_one_upload_before_the_deadline_at_the_measured_rate(start_cluster, monkeypatch):
    # The link is really throttled. The training clock is simulated, so that machine load cannot decide the result.
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("moefed.torch.loop.training_round.time", clock)
    monkeypatch.setattr("moefed.torch.loop.deadline.time", clock)
    monkeypatch.setattr("moefed.torch.loop.deadline.REFRESH_SECONDS", math.inf)
    step_seconds, policy = 0.125, UploadPolicy(margin_seconds=0.5, assumed_uplink_mbps=1000, encoding="raw")
    model = create_plain_model(seed=0, hidden_width=WIDE_HIDDEN_WIDTH)
    cluster = start_cluster(model)
    with moefed.torch.Site(cluster.get_site_config(0), model, policy, max_uplink_mbps=8) as site:
        first_round = next(site.iterate_rounds())
        run_training_step(model, list(range(6)))
        first_round.submit()
        cluster.close_round()
    # The restarted site has no throttle, so only the stored measurement tells it the rate.
    with moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        measured_mbps = site.client.get_uplink_mbps()
        assert measured_mbps <= 8
        latest_deadline = site.client.get_round().remaining_seconds
        training_round = next(site.iterate_rounds())
        earliest_deadline = site.client.get_round().remaining_seconds
        run_training_step(model, list(range(6)))
        while training_round.has_time_left():
            clock.seconds += step_seconds
        link_seconds = 8e-6 * training_round.get_selection().delta_bytes / measured_mbps
        assert clock.seconds + link_seconds + policy.margin_seconds <= latest_deadline
        assert clock.seconds + 1.2 * link_seconds + policy.margin_seconds + 2 * step_seconds >= earliest_deadline


def test_early_close_ends_the_time_and_defers_the_submission(cluster, model):
    other_model = create_plain_model(seed=2)
    with (
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
        moefed.torch.Site(cluster.get_site_config(1), other_model) as other_site,
    ):
        rounds = site.iterate_rounds()
        training_round, other_round = next(rounds), next(other_site.iterate_rounds())
        run_training_step(other_model, [0])
        other_round.submit()
        cluster.close_round()
        wait_until(lambda: not training_round.has_time_left())
        run_training_step(model, [0])
        assert (training_round.submit().status, next(rounds).base_version) == (Status.DEFERRED, 1)


@pytest.mark.parametrize("is_last_version", [False, True])
def test_site_that_is_deferred_twice_waits_for_the_version_with_its_submission(
    cluster, model, caplog, monkeypatch, is_last_version
):
    other_model = create_plain_model(seed=2)
    with (
        ThreadPoolExecutor() as executor,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
        moefed.torch.Site(cluster.get_site_config(1), other_model) as other_site,
    ):
        rounds = site.iterate_rounds()
        for other_round in other_site.iterate_rounds(2):
            training_round = next(rounds)
            run_training_step(other_model, [0])
            other_round.submit()
            version = cluster.close_round()
            run_training_step(model, [1])
            assert training_round.submit().round == version + 1
        if is_last_version:
            monkeypatch.setenv("MOEFED_LAST_VERSION", "2")
        next_round = executor.submit(next, rounds, None)
        wait_until(lambda: next_round.done() or "waiting for version 3" in caplog.text)
        is_done = bool(wait([next_round], timeout=1).done)
        assert cluster.close_round() == 3 and is_done == is_last_version
        assert getattr(next_round.result(TIMEOUT_SECONDS), "base_version", None) == (None if is_last_version else 3)


def test_ten_line_loop_follows_timed_rounds(start_cluster, model):
    cluster = start_cluster(create_plain_model(seed=0), round_duration="2s")
    receipts = []
    with moefed.torch.Site(cluster.get_site_config(0), model, UploadPolicy(margin_seconds=1)) as site:
        for training_round in site.iterate_rounds(3):
            while training_round.has_time_left():
                run_training_step(model, [0, 1])
            receipts.append(training_round.submit())
    assert [(receipt.status, receipt.round) for receipt in receipts] == [(Status.ACCEPTED, it) for it in (1, 2, 3)]


def test_site_trains_on_the_next_version_during_its_upload(start_cluster):
    model, other_model = (create_plain_model(seed, WIDE_HIDDEN_WIDTH) for seed in (0, 1))
    cluster = start_cluster(model)
    policy = UploadPolicy(encoding="raw", assumed_uplink_mbps=0.1)
    # The 1.7 MB upload takes over a minute at this rate, so it outlasts the `with` block.
    with (
        moefed.torch.Site(cluster.get_site_config(0), model, policy, max_uplink_mbps=0.2) as site,
        moefed.torch.Site(cluster.get_site_config(1), other_model) as other_site,
    ):
        rounds = site.iterate_rounds()
        training_round, other_round = next(rounds), next(other_site.iterate_rounds())
        run_training_step(model, list(range(6)))
        expected = model.experts[5][0].weight.detach().clone()
        upload = training_round.submit_in_background()
        run_training_step(other_model, [0])
        other_round.submit()
        cluster.close_round()
        next_round = next(rounds)
        run_training_step(model, [5])
        assert (next_round.base_version, next_round.get_token_counts(), upload.is_done()) == (1, {5: 1}, False)
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert [(receipt.status, receipt.round) for receipt in site.resume_submissions()] == [(Status.DEFERRED, 2)]
    torch.testing.assert_close(export_tensors(cluster, cluster.close_round())["experts.5.0.weight"], expected)


CRASHING_SITE = f"""
import os, signal, sys, time
import moefed.torch
from plain_model import create_plain_model, run_training_step

model = create_plain_model(1, {WIDE_HIDDEN_WIDTH})
policy = moefed.torch.UploadPolicy(encoding="raw", assumed_uplink_mbps=0.1)
site = moefed.torch.Site(sys.argv[1], model, policy, max_uplink_mbps=0.1)
training_round = next(site.iterate_rounds())
run_training_step(model, list(range(6)))
training_round.submit_in_background()
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_restart_after_a_crash_resumes_the_submission_and_skips_its_version(start_cluster):
    model = create_plain_model(0, WIDE_HIDDEN_WIDTH)
    cluster = start_cluster(model, round_duration="1s")
    command = [sys.executable, "-c", CRASHING_SITE, cluster.get_site_config(0)]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path])}
    assert subprocess.run(command, env=environment, timeout=2 * TIMEOUT_SECONDS).returncode == -signal.SIGKILL
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        assert next(site.iterate_rounds()).base_version == 1
        [receipt] = site.resumed_receipts
    assert cluster.run_command("audit", "--version", 1)["submission_ids"] == [receipt.submission_id]


@pytest.mark.parametrize(("keep_local", "expected_step"), [(False, 7), (True, 99)])
def test_frozen_buffers_are_restored_and_local_ones_kept(start_cluster, model, keep_local, expected_step):
    initial_model = create_plain_model(seed=0)
    for module, value in ((initial_model, 7), (model, 99)):
        module.register_buffer("step", torch.tensor(value))
        module.register_buffer("mean", torch.tensor(float(value)))
    cluster = start_cluster(initial_model, "--backbone=frozen")
    with moefed.torch.Site(cluster.get_site_config(0), model, keep_local=keep_local) as site:
        site.load_latest()
        model.step += 1
        model.mean += 1
        site.load_latest()
    assert (model.step.item(), model.mean.item()) == (expected_step + 1, 7)
