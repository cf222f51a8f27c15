"""The loop outlasts what a study of months meets: divergence, pauses, outages, reverts and its end."""

import copy
import math
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch

import moefed
import moefed.torch
from moefed import Status
from moefed.torch.loop.deadline import wait_for_deadline
from plain_model import TIMEOUT_SECONDS, create_batch, create_plain_model, export_tensors, run_training_step, wait_until


def create_scaled_model(seed):
    model = create_plain_model(seed)
    model.scale = torch.nn.Parameter(torch.ones(8))
    return model


def run_step(model, optimizer, loss_factor=1.0):
    optimizer.zero_grad()
    (loss_factor * (model.scale * model(*create_batch([0, 1])) - 1).square().mean()).backward()
    optimizer.step()


@pytest.fixture
def scaled_cluster(start_cluster, tmp_path):
    (tmp_path / "layout.toml").write_text("format = 1\n[[rule]]\npattern = 'scale'\nrole = 'local'")
    return start_cluster(create_scaled_model(0), f"--layout={tmp_path / 'layout.toml'}")


def publish_other_round(cluster):
    with moefed.Site(cluster.get_site_config(1)) as site:
        snapshot = site.sync()
        deltas = {name: it * 0 + 0.01 for name, it in snapshot.read_weights([5]).items()}
        site.submit(snapshot.version, deltas, {5: 2}, records={5: 1000})
    return cluster.close_round()


@pytest.mark.parametrize(
    ("optimizer_name", "loss_factor", "expected_text"),
    [("AdamW", math.nan, "contains a NaN"), ("Adagrad", math.inf, "contains a NaN"), ("SGD", 1e12, "max_abs_delta")],
)
def test_diverged_round_is_skipped_and_leaves_no_trace(
    scaled_cluster, caplog, optimizer_name, loss_factor, expected_text
):
    def create_optimizer(module):
        options = {"momentum": 0.9} if optimizer_name == "SGD" else {}
        return getattr(torch.optim, optimizer_name)(module.parameters(), lr=0.01, **options)

    optimizer = create_optimizer(model := create_scaled_model(1))
    with moefed.torch.Site(scaled_cluster.get_site_config(0), model) as site:
        rounds = site.iterate_rounds()
        training_round = next(rounds)
        run_step(model, optimizer, loss_factor)
        receipt = training_round.submit()
        assert (receipt.status, receipt.selection.tokens, site.client.list_receipts()) == (Status.SKIPPED, {}, [])
        assert training_round.submit() == receipt
        assert (model.scale == 1).all()
        assert not any(it.any() for state in optimizer.state.values() for it in state.values())
        privacy_log = (site.client.state_directory / "privacy-log.jsonl").read_text()
        assert all(expected_text in text for text in (receipt.next_step, caplog.text, privacy_log))
        publish_other_round(scaled_cluster)
        training_round = next(rounds)
        expected = create_scaled_model(0)
        expected.load_state_dict(export_tensors(scaled_cluster, 1))
        run_step(expected, create_optimizer(expected))
        run_step(model, optimizer)
        torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=0, atol=0)
        assert training_round.submit().status == Status.ACCEPTED


def test_optimizer_keeps_its_state_until_a_revert(scaled_cluster):
    model, step_counts = create_scaled_model(1), []
    optimizer = torch.optim.AdamW(model.parameters())
    with moefed.torch.Site(scaled_cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(4):
            run_step(model, optimizer)
            step_counts.append(int(optimizer.state[model.scale]["step"]))
            training_round.submit()
            if scaled_cluster.close_round() == 2:
                scaled_cluster.run_command("model", "revert", "--version=1")
    assert step_counts == [1, 2, 1, 2]


def test_paused_round_ends_after_one_period(cluster, model, monkeypatch):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr("moefed.torch.loop.deadline.time", clock)
    cluster.run_command("round", "pause")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        while training_round.has_time_left() and clock.seconds < 2000:
            clock.seconds += 1
    assert 800 < clock.seconds < 900


def test_new_round_duration_applies_from_the_next_round(cluster, model):
    cluster.run_command("settings", "set", "--round-duration=2h")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        assert site.client.get_round().duration_seconds == 900
        training_round = next(site.iterate_rounds())
        run_training_step(model, [0])
        training_round.submit()
        cluster.close_round()
        assert site.client.get_round().duration_seconds == 7200


def test_site_that_sent_nothing_idles_until_the_pause_ends(monkeypatch):
    monkeypatch.setattr("moefed.torch.loop.deadline.time", Mock())
    first, *later = (
        Mock(open_round=1, duration_seconds=900, final_version=None, get_remaining_seconds=Mock(return_value=seconds))
        for seconds in (100, math.inf, math.inf, 900)
    )
    site = Mock(get_round=Mock(side_effect=later))
    assert (wait_for_deadline(site, 1, first), site.get_round.call_count) == (False, 3)


def test_submission_waits_for_a_cluster_that_is_down(start_cluster, model, monkeypatch):
    cluster = start_cluster(create_plain_model(seed=0))
    monkeypatch.setitem(moefed.Site.__init__.__kwdefaults__, "timeout_seconds", 0.5)
    monkeypatch.setattr("moefed.torch.loop.own_site.RANK_TIMEOUT_SECONDS", 0.5)
    with ThreadPoolExecutor() as executor, moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(model, [0])
        cluster.stop()
        submission = executor.submit(training_round.submit)
        assert not wait([submission], timeout=2).done
        start_cluster(None)
        assert submission.result(TIMEOUT_SECONDS).status == Status.ACCEPTED


def test_version_that_is_released_during_its_download_costs_at_most_that_round(cluster, model, monkeypatch):
    errors = [moefed.VersionReleasedError("released"), None, moefed.VersionReleasedError("released")]
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[]) as site:
        monkeypatch.setattr(moefed.Snapshot, "fetch_experts", Mock(side_effect=errors))
        training_round = next(site.iterate_rounds())
        training_round.load_experts()
        assert training_round.report_metrics({"loss": 1}, record_count=100) == Status.REFUSED
        assert list(training_round.iterate_batches(range(8), batch_size=2)) == []
        assert training_round.submit().status == Status.SKIPPED


@pytest.mark.parametrize("uses_optimizer", [False, True])
def test_scores_of_a_trained_model_are_not_reported_as_its_base_versions(cluster, model, uses_optimizer):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(copy.deepcopy(model), [0])
        model(*create_batch([0])).sum().backward()
        assert training_round.report_metrics({"loss": 1}, record_count=100) == Status.ACCEPTED
        if uses_optimizer:
            torch.optim.SGD(model.parameters()).step()
        else:
            training_round.create_writer(lambda: None)
            model.experts[0][0].weight.data -= model.experts[0][0].weight.grad
        with pytest.raises(moefed.InvalidInputError, match="trained since version 0"):
            training_round.report_metrics({"loss": 0}, record_count=100)
        training_round.submit()
        with pytest.raises(moefed.InvalidInputError, match="trained since version 0"):
            site.report_metrics({"loss": 0}, version=0, record_count=100)
        version = site.load_latest(cluster.close_round())
        assert site.report_metrics({"loss": 0}, version=version, record_count=100) == Status.ACCEPTED


@pytest.mark.parametrize("state", ["waiting", "withheld", "training", "starting"])
def test_loop_ends_with_the_final_version_when_the_study_finishes(start_cluster, model, state):
    cluster = start_cluster(create_plain_model(seed=0), has_floors=True)
    publish_other_round(cluster)
    with ThreadPoolExecutor() as executor, moefed.torch.Site(cluster.get_site_config(0), model) as site:
        rounds = site.iterate_rounds()
        if state != "starting":
            training_round = next(rounds)
            training_round.add_records([0] * 64 if state == "withheld" else range(64))
            run_training_step(model, [0] * 64)
        if is_idle := state in ("waiting", "withheld"):
            training_round.submit()
            later_rounds = executor.submit(list, rounds)
            assert not wait([later_rounds], timeout=0.5).done
        cluster.run_command("study", "finish")
        if state == "training":
            wait_until(lambda: not training_round.has_time_left())
            assert training_round.submit().reason == "study_finished"
        assert (later_rounds.result(TIMEOUT_SECONDS) if is_idle else list(rounds)) == []
    expected = export_tensors(cluster, 2 if state == "waiting" else 1)
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize("option", ["--max-abs-delta=1e-4", "--max-token-count=1"])
@pytest.mark.parametrize("trigger", ["submit", "known limit", "background", "restart"])
def test_limit_that_is_lowered_during_a_round_ends_no_loop(start_cluster, monkeypatch, option, trigger):
    cluster = start_cluster(model := create_scaled_model(0), "--backbone=shared", "--round-duration=2s")
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(rounds := site.iterate_rounds())
        cluster.run_command("settings", "set", option)
        for _ in range(2):
            run_step(model, optimizer)
        if trigger == "known limit":
            site.client.get_round()
        if trigger == "restart":
            monkeypatch.setattr(moefed.site, "Upload", Mock(side_effect=KeyboardInterrupt))
            with pytest.raises(KeyboardInterrupt):
                training_round.submit()
            monkeypatch.undo()
            rounds = site.iterate_rounds()
        elif trigger == "background":
            training_round.submit_in_background()
        else:
            receipt = training_round.submit()
            assert receipt.status == Status.SKIPPED
            assert option[2:].split("=")[0].replace("-", "_") in receipt.next_step
        training_round = next(rounds)
        assert (training_round.base_version, site.client.list_receipts()) == (0, [])
        for _ in range(2):
            run_step(model, torch.optim.Adam(model.parameters(), lr=1e-5))
        assert training_round.submit().status == Status.ACCEPTED
