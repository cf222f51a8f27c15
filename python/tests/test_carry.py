"""Carried progress: its store, and that it is merged exactly once across restarts, crashes and refusals."""

import copy
import itertools
import json
import time
from unittest.mock import Mock

import numpy as np
import pytest
import torch

import moefed
import moefed.torch
from moefed.carry import CarryStore, Progress
from plain_model import create_plain_model, export_tensors, run_training_step


def create_progress(value, record_ids):
    return Progress({"bank[2]": np.full((2, 3), value, np.float32)}, len(record_ids), {"records": np.array(record_ids)})


@pytest.fixture
def store(tmp_path):
    store = CarryStore(tmp_path, bytes)
    store.write_progress([(2, create_progress(1, [4, 7])), ("gate", create_progress(2, [9]))])
    return store


def test_progress_adds_up_across_a_restart(store, tmp_path):
    store.write_progress([(2, store.read_progress(2) + create_progress(0.5, [1, 7]))])
    progress = CarryStore(tmp_path, bytes).read_progress(2)
    assert (progress.token_count, progress.record_sets["records"].tolist()) == (4, [1, 4, 7])
    assert progress.deltas["bank[2]"].tolist() == [[1.5] * 3] * 2
    assert store.read_progress("gate", includes_deltas=False).deltas == {}
    assert store.read_progress(3) == Progress()


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(True, {"gate": 3, 5: 1}), (False, {2: 2, "gate": 1})])
def test_updates_of_a_submission_take_effect_only_if_it_is_acknowledged(store, tmp_path, is_acknowledged, expected):
    store.write_progress([(2, None), ("gate", create_progress(3, [1, 2, 3])), (5, create_progress(4, [1]))], 8)
    restarted_store = CarryStore(tmp_path, bytes)
    assert restarted_store.pending_base_version == 8
    restarted_store.settle_submission(is_acknowledged)
    restarted_store.settle_submission(not is_acknowledged)
    assert CarryStore(tmp_path, bytes).get_token_counts() == expected
    assert len(list(tmp_path.glob("carry/*.npz"))) == 2


def test_outlier_discards_the_progress_that_it_sent_and_restores_the_rest(store):
    store.write_progress([(2, None), ("gate", create_progress(3, [1, 2, 3])), (5, create_progress(4, [1]))], 8)
    store.settle_submission(False, is_outlier=True)
    assert store.get_token_counts() == {"gate": 1}


def test_failed_write_changes_nothing_and_leaves_only_foreign_files(store, tmp_path):
    def iterate_updates():
        yield 2, create_progress(3, [1])
        raise moefed.InvalidInputError

    with pytest.raises(moefed.InvalidInputError):
        store.write_progress(iterate_updates(), 8)
    assert store.get_token_counts() == CarryStore(tmp_path, bytes).get_token_counts() == {2: 2, "gate": 1}
    (tmp_path / "carry/notes.npz").touch()
    store.write_progress([(2, None), ("gate", None)])
    assert {path.name for path in tmp_path.glob("carry/*")} == {"index.json", "notes.npz"}


@pytest.mark.parametrize(
    ("updates", "max_abs_delta", "expected"),
    [
        ([[1, 0]] * 7, 1024, [1, 0]),
        ([[2, 0], [0, 2]], 1024, [1, 1]),
        # Other sites have made most of the first update since.
        ([[8, 0], [0.5, 0]], 1024, [0.5, 0]),
        ([[8, 0], [-1, 0]], 1024, [0, 0]),
        ([[4, 0]] * 2, 3, [1.5, 0]),
    ],
)
def test_sum_is_sent_as_its_multiple_that_is_closest_to_the_last_update(tmp_path, updates, max_abs_delta, expected):
    for token_count, update in enumerate(updates, 1):
        store = CarryStore(tmp_path, bytes)
        store.write_progress([(2, store.compute_total(2, Progress({"weight": np.float32(update)}, token_count)))])
    store.max_abs_delta, total = max_abs_delta, store.read_progress(2)
    np.testing.assert_allclose(store.compute_scale(total) * total.deltas["weight"], expected, rtol=1e-6)
    assert total.round_token_count == len(updates)


def test_damaged_progress_is_discarded_with_its_tokens_and_a_warning(store, tmp_path, caplog):
    for path in tmp_path.glob("carry/*.npz"):
        path.write_bytes(path.read_bytes().replace(np.ones(6, np.float32).tobytes(), bytes(24)))
    with pytest.raises(moefed.StorageError, match="open the site again"):
        store.read_progress(2)
    assert CarryStore(tmp_path, bytes).get_token_counts() == {"gate": 1}
    assert "damaged carried progress of 2, with 2 tokens" in caplog.text


def test_store_of_a_later_format_is_refused(store, tmp_path):
    (tmp_path / "carry/index.json").write_text(json.dumps({"format": 3}))
    with pytest.raises(moefed.StorageError, match="has format 3, expected 2"):
        CarryStore(tmp_path, bytes)


@pytest.mark.parametrize("fault", [None, "before_spool", "after_spool", "after_receipt", "refusal"])
def test_carried_expert_and_router_row_are_merged_exactly_once_with_their_tokens(start_cluster, monkeypatch, fault):
    cluster, record_ids, deltas = start_cluster(create_plain_model(seed=0), has_floors=True), itertools.count(), []

    def run_process(choices, site_index=0, before_submission=lambda: None):
        """Train one round on new records, in a new `Site`."""
        model = create_plain_model(seed=1)
        with moefed.torch.Site(cluster.get_site_config(site_index), model) as site:
            training_round = next(site.iterate_rounds())
            base = copy.deepcopy(model.state_dict())
            training_round.add_records([next(record_ids) for _ in choices])
            run_training_step(model, choices)
            deltas.append({name: tensor - base[name] for name, tensor in model.state_dict().items()})
            before_submission()
            return training_round.submit()

    def interrupt(*arguments, **keywords):
        raise KeyboardInterrupt

    def publish_two_versions():
        for _ in range(2):
            run_process([5] * 64, site_index=1)
            cluster.close_round()

    selection = run_process([1] * 64 + [2] * 40).selection
    assert (selection.tokens, selection.carried_tokens) == ({1: 64}, {2: 40})
    cluster.close_round()
    targets = {
        "before_spool": "moefed.Site._start_upload",
        "after_spool": "moefed.Upload.wait",
        "after_receipt": "moefed.carry.CarryStore.settle_submission",
    }
    choices = [0] * 3 + [2] * 30
    if fault == "refusal":
        receipt = run_process(choices, before_submission=publish_two_versions)
        assert (receipt.reason, receipt.selection.tokens) == ("stale_base", {2: 30})
    elif fault is not None:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            run_process(choices, before_submission=lambda: patch.setattr(targets[fault], interrupt))
    if fault in ("after_spool", "after_receipt"):
        with moefed.Site(cluster.get_site_config(0)) as site:
            site.resume_submissions()
    else:
        assert run_process(choices).selection.tokens == {2: 30}
    first, last = (
        torch.cat(
            [it[2].flatten() if "gate" in name else it.flatten() * ("experts.2" in name) for name, it in delta.items()]
        )
        for delta in (deltas[0], deltas[-1])
    )
    scale = (first + last) @ last / (first + last).square().sum()
    assert 0.3 < scale < 0.7
    expected = {
        name: base + scale * (deltas[0][name] + deltas[-1][name]) for name, base in export_tensors(cluster, 0).items()
    }
    cluster.close_round()
    selection = run_process([1] * 64).selection
    assert (selection.tokens, selection.carried_tokens) == ({1: 64}, {0: 3})
    merged = export_tensors(cluster, cluster.close_round())
    torch.testing.assert_close(merged["experts.2.0.weight"], expected["experts.2.0.weight"], rtol=0, atol=1e-7)
    torch.testing.assert_close(merged["gate.weight"][2], expected["gate.weight"][2], rtol=0, atol=1e-7)


def test_submit_that_was_interrupted_during_the_upload_still_carries_the_withheld_experts(
    start_cluster, model, monkeypatch
):
    cluster = start_cluster(create_plain_model(seed=0), has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records(range(70))
        run_training_step(model, [1] * 64 + [2] * 6)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(CarryStore, "_write_file", Mock(side_effect=KeyboardInterrupt))
            training_round.submit()
        assert training_round.submit().selection.carried_tokens == {2: 6}
        assert site._session.carry.get_token_counts() == {2: 6}


def test_expert_that_waits_for_its_turn_carries_every_round(start_cluster, model):
    cluster, outcomes = start_cluster(create_plain_model(seed=0), has_floors=True), []
    with moefed.torch.Site(cluster.get_site_config(0), model, moefed.torch.UploadPolicy(max_experts=1)) as site:
        for round_index, training_round in enumerate(site.iterate_rounds(4)):
            training_round.add_records([f"{round_index}-{row}" for row in range(190)])
            run_training_step(model, [1] * 150 + [2] * 40)
            selection = training_round.submit().selection
            outcomes.append((selection.tokens, selection.carried_tokens, selection.omitted_tokens))
            cluster.close_round()
    assert outcomes == [
        ({1: 150}, {2: 40}, {}),
        ({1: 150}, {2: 80}, {}),
        ({1: 150}, {2: 120}, {}),
        ({2: 40}, {1: 150}, {}),
    ]


@pytest.mark.parametrize("record_count", [1, 64])
def test_round_adds_to_the_router_row_of_a_waiting_expert_only_if_it_meets_the_floors(
    start_cluster, model, record_count
):
    cluster, rows = start_cluster(create_plain_model(seed=0), has_floors=True), []
    with moefed.torch.Site(cluster.get_site_config(0), model, moefed.torch.UploadPolicy(max_experts=1)) as site:
        for count, training_round in zip((80, record_count), site.iterate_rounds(2), strict=True):
            training_round.add_records([f"{count}-{row}" for row in range(200 + count)])
            run_training_step(model, [1] * 200 + [2] * count)
            assert training_round.submit().selection.carried_tokens.keys() == {2}
            rows.append(site._session.carry.read_progress(2).deltas["gate.weight"])
            cluster.close_round()
    assert rows[0].any() and np.array_equal(*rows) == (record_count < 64)


def test_round_that_meets_the_floors_and_waits_replaces_a_router_row_below_them(start_cluster, model):
    cluster = start_cluster(create_plain_model(seed=0), has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model, moefed.torch.UploadPolicy(max_experts=1)) as site:
        for count, training_round in zip((3, 80), site.iterate_rounds(2), strict=True):
            base_row = model.gate.weight[2].detach().clone()
            training_round.add_records([f"{count}-{row}" for row in range(200 + count)])
            run_training_step(model, [1] * 200 + [2] * count)
            assert training_round.submit().selection.carried_tokens.keys() == {2}
            carried_row = site._session.carry.read_progress(2).deltas["gate.weight"][0]
            assert carried_row.any() and np.array_equal(carried_row, (model.gate.weight[2] - base_row).detach())
            cluster.close_round()


@pytest.mark.parametrize("has_free_space", [False, True])
def test_training_without_a_turn_is_published_later_if_the_disk_has_room(cluster, model, monkeypatch, has_free_space):
    if not has_free_space:
        monkeypatch.setattr("moefed.carry.shutil.disk_usage", lambda _: Mock(free=0))
    with moefed.torch.Site(cluster.get_site_config(0), model, moefed.torch.UploadPolicy(max_experts=1)) as site:
        rounds = site.iterate_rounds()
        training_round = next(rounds)
        run_training_step(model, [1, 1, 1, 2, 2])
        selection, trained = training_round.submit().selection, model.experts[2][0].weight.detach().clone()
        expected_tokens = ({2: 2}, {}) if has_free_space else ({}, {2: 2})
        assert (selection.carried_tokens, selection.omitted_tokens) == expected_tokens
        cluster.close_round()
        training_round = next(rounds)
        run_training_step(model, [1])
        assert training_round.submit().selection.tokens == ({2: 2} if has_free_space else {1: 1})
    published = export_tensors(cluster, cluster.close_round())["experts.2.0.weight"]
    assert torch.allclose(published, trained, atol=1e-6) == has_free_space


def test_withheld_round_waits_only_for_the_deadline_that_it_trained_for(start_cluster, model, monkeypatch):
    cluster, wait_counts = start_cluster(create_plain_model(seed=0), has_floors=True), []
    monkeypatch.setattr("moefed.torch.loop.session.wait_for_deadline", wait_for_deadline := Mock(return_value=False))
    monkeypatch.setattr("moefed.torch.loop.session.time", clock := Mock())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for elapsed_seconds, training_round in zip([0, 901, 0], site.iterate_rounds(3), strict=True):
            wait_counts.append(wait_for_deadline.call_count)
            training_round.add_records([1])
            run_training_step(model, [0])
            assert training_round.submit().status == "withheld"
            clock.monotonic.return_value = time.monotonic() + elapsed_seconds
    assert wait_counts == [0, 1, 1]


def test_files_of_an_interrupted_write_are_removed(store, tmp_path):
    def iterate_updates():
        yield 2, create_progress(3, [1])
        raise moefed.StorageError

    expected = set(tmp_path.glob("carry/*"))
    for suffix in ("npz", "tmp"):
        (tmp_path / f"carry/{'0' * 32}.{suffix}").touch()
    store = CarryStore(tmp_path, bytes)
    assert set(tmp_path.glob("carry/*")) == expected
    with pytest.raises(moefed.StorageError):
        store.write_progress(iterate_updates())
    assert set(tmp_path.glob("carry/*")) == expected
