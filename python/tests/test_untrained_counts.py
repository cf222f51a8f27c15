"""What trained nothing has no weight in a merge, and what did train is counted, and sent or carried."""

from unittest.mock import Mock

import numpy as np
import peft
import pytest
import torch
from torch import nn

import moefed.torch
from moefed.carry import CarryStore, Progress
from observed_models import ALL_ROWS, FusedModel, count_records, take_step
from plain_model import WIDTH, create_plain_model
from test_floors import publish_deltas
from test_tensor_floors import FEATURES, ROWS, Classifier, train_rows
from test_token_counter import EXPECTED_COUNTS, run_backward

each_model = pytest.mark.parametrize("create_model", [FusedModel, lambda: create_plain_model(seed=0)])


def test_fused_expert_with_a_masked_gradient_counts_nothing(observe_model):
    counter = observe_model(model := FusedModel(), limit=9)
    for ids, masked_expert in (("abcdef", 0), ("ghijkl", 5)):
        counter.add_records(list(ids))
        run_backward(model)
        for parameter in model.experts.parameters():
            parameter.grad[masked_expert] = 0
        take_step(model)
    assert counter.read_counts() == {0: 3, 2: 2, 5: 2}
    assert count_records(counter) == {0: (3, 0), 2: (2, 0), 5: (2, 0)}


@pytest.mark.parametrize("writes_data", [False, True])
@pytest.mark.parametrize("set_to_none", [False, True])
def test_masked_expert_counts_nothing_with_a_manual_update(observe_model, writes_data, set_to_none):
    counter, weight = observe_model(model := FusedModel()), model.experts.weight
    weight.register_hook(lambda gradient: gradient.index_fill(0, torch.tensor(5), 0))
    for choices in ([0, 1, 5], [2, 5]):
        run_backward(model, choices)
        with torch.no_grad():
            (weight.data if writes_data else weight).sub_(0.01 * weight.grad)
        model.zero_grad(set_to_none)
    assert counter.read_counts() == {0: 1, 1: 1, 2: 1}


@each_model
@pytest.mark.parametrize("set_to_none", [None, False, True])
def test_gradient_that_crosses_a_load_counts_in_the_round_that_applies_it(observe_model, create_model, set_to_none):
    counter = observe_model(model := create_model())
    run_backward(model)
    take_step(model)
    run_backward(model, [0, 1])
    assert counter.read_counts() == EXPECTED_COUNTS
    for _ in range(2):
        model.load_state_dict(model.state_dict())
        counter.reset_counts()
    assert counter.read_counts() == {}
    if set_to_none is not None:
        model.zero_grad(set_to_none)
    run_backward(model)
    take_step(model)
    assert counter.read_counts() == EXPECTED_COUNTS | ({0: 4, 1: 1} if set_to_none is None else {})


@pytest.mark.parametrize("has_floors", [False, True])
def test_head_without_a_gradient_from_data_is_sent_as_zeros(start_cluster, has_floors):
    heads = {name: nn.Linear(WIDTH, 3) for name in ("unselected", "averaged", "uncalled")}
    cluster = start_cluster(model := Classifier(**heads), "--backbone=shared", has_floors=has_floors)
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=ALL_ROWS) as site:
        training_round, optimizer = next(site.iterate_rounds()), torch.optim.Adam(model.parameters(), weight_decay=0.1)
        for rows in ROWS.split(32):
            training_round.add_records(rows)
            optimizer.zero_grad()
            logits = model(FEATURES[rows], rows) + 0 * model.unselected(FEATURES[rows])
            loss = (logits + FEATURES[rows] @ model.uncalled.weight.T + model.uncalled.bias).square().mean()
            loss.backward()
            optimizer.step()
        training_round.create_writer(lambda: model.averaged.weight.data.nextafter_(torch.tensor(1.0)))
        training_round.submit()
    changed_names = {name for name, delta in publish_deltas(cluster).items() if delta.any()}
    assert {it for it in changed_names if it.split(".")[0] in heads} == {"uncalled.weight", "uncalled.bias"}


def test_trained_adapter_must_be_active_at_the_submission(start_cluster):
    cluster = start_cluster(model := Classifier(), "--backbone=shared")
    config = peft.LoraConfig(r=2, target_modules=r"experts\.\d\.0")
    (adapted := peft.get_peft_model(model, config, "first")).add_adapter("second", config)
    with moefed.torch.Site(cluster.get_site_config(0), adapted) as site:
        training_round = next(site.iterate_rounds())
        for name in ("first", "second"):
            adapted.set_adapter(name)
            train_rows(training_round, adapted)
        with pytest.raises(moefed.ModelMismatchError, match=r"'first' .* is inactive"):
            training_round.submit()
        adapted.base_model.set_adapter(["first", "second"])
        training_round.submit()
    expected = sum(model.experts[0][0].get_delta_weight(name) for name in ("first", "second"))
    torch.testing.assert_close(publish_deltas(cluster)["experts.0.0.weight"], expected, rtol=0, atol=1e-7)


def test_progress_carried_under_an_outer_module_is_sent_with_its_declared_module(start_cluster):
    model = Classifier(stem=nn.Sequential(nn.Linear(WIDTH, WIDTH)), encode=lambda model, rows: model.stem[0](rows))
    cluster, name = start_cluster(model, "--backbone=shared", has_floors=True), "stem.0.bias"
    carried, initial = torch.eye(WIDTH)[0] / 100, model.get_parameter(name).detach().clone()
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=ALL_ROWS) as site:
        progress = Progress({name: carried.numpy()}, 40, {"records": np.arange(40)}, round_token_count=40)
        site._session.carry.write_progress([("stem", progress)])  # The key of release 0.3.0.
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=ALL_ROWS | {"stem.0": "all_rows"}) as site:
        train_rows(training_round := next(site.iterate_rounds()), model)
        scales = training_round.submit().selection.carry_scales
        assert site._session.carry.get_token_counts() == {}
    total = carried + model.get_parameter(name).detach() - initial
    expected = total * scales.get("stem.0", 1)
    torch.testing.assert_close(publish_deltas(cluster)[name], expected, rtol=0, atol=1e-6)


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_moved_delta_takes_no_records_and_survives_either_receipt(tmp_path, is_acknowledged):
    store = CarryStore(tmp_path, lambda keys: keys)
    for value, base_version in ((1, None), (2, 7)):
        progress = Progress(dict.fromkeys("ab", np.float32([value])), 3, {"records": np.arange(3)})
        store.write_progress([("stem", progress)], base_version)
    store.move_deltas("stem", {"b": "stem.0"})
    (store := CarryStore(tmp_path, lambda keys: keys)).settle_submission(is_acknowledged)
    outer, inner = store.read_progress("stem"), store.read_progress("stem.0")
    assert (outer.deltas, inner.deltas) == ({"a": 1 + is_acknowledged}, {"b": 1 + is_acknowledged})
    assert (len(outer.record_sets["records"]), inner.record_sets) == (3, {})


def test_withheld_experts_are_stored_before_the_submission_is_spooled(start_cluster, monkeypatch):
    cluster = start_cluster(model := Classifier(has_rare_expert=True), "--backbone=shared", has_floors=True)
    monkeypatch.setattr("moefed.Site._start_upload", Mock(side_effect=KeyboardInterrupt))
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=ALL_ROWS) as site:
        train_rows(training_round := next(site.iterate_rounds()), model)
        with pytest.raises(KeyboardInterrupt):
            training_round.submit()
        assert site._session.carry.get_token_counts() == {2: 1}
        monkeypatch.undo()
        assert training_round.submit().selection.carried_tokens == {2: 1}
