"""With floors, the caller declares the rows that reach each trained shared module."""

import re

import pytest
import torch
from torch import nn

import moefed.torch
from observed_models import ROW_COUNT, Network, create_features, read_record_counts, take_step, train_steps
from plain_model import WIDTH
from planted_notes import create_mixtral
from test_floors import publish_deltas
from test_tensor_floors import FEATURES, ROWS, Classifier, run_round, train_rows  # noqa: F401


def create_network():
    return Network(lambda model, rows: model.route(rows + model.stem(rows)), stem=nn.Linear(WIDTH, WIDTH))


def test_error_at_opening_has_the_lines_that_make_the_script_work(start_cluster, tmp_path):
    (model := create_mixtral(16)).save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=shared", has_floors=True)
    with pytest.raises(moefed.ModelMismatchError) as error:
        moefed.torch.Site(cluster.get_site_config(0), model, shared={"model.norm": "all_rows"})
    eval(re.search(r"Add (model\S+\(False\))", str(error.value))[1])
    shared = eval(re.search(r"shared=(\{.*?\})", str(error.value))[1])
    assert {"model.norm", "model.embed_tokens", "model.layers.*.self_attn"} <= shared.keys()
    moefed.torch.Site(cluster.get_site_config(0), model, shared=shared).close()


@pytest.mark.parametrize("stem_class", [nn.LayerNorm, nn.BatchNorm1d])
def test_undeclared_tensor_that_changes_in_the_round_is_refused_at_the_submission(run_round, stem_class):  # noqa: F811
    def train(training_round):
        model.stem.requires_grad_(stem_class is nn.LayerNorm)
        train_rows(training_round, model)

    model = Classifier(stem=stem_class(WIDTH).requires_grad_(False))
    with pytest.raises(moefed.ModelMismatchError, match=r"shared=\{'head': 'all_rows', 'stem': 'all_rows'\}"):
        run_round(model, train, shared={"head": "all_rows"})


def test_layers_of_the_gate_need_no_declaration(start_cluster):
    model = Classifier(head=nn.Identity())
    model.gate = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, 6))
    cluster = start_cluster(model, "--backbone=frozen", has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        (training_round := next(site.iterate_rounds())).add_records(ROWS)
        model(FEATURES, ROWS).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        assert training_round.submit().status == "accepted"
    assert publish_deltas(cluster)["gate.0.weight"].all()


def test_module_without_parameters_has_the_records_of_the_experts(run_round):  # noqa: F811
    model = Classifier(stem=nn.BatchNorm1d(WIDTH, affine=False))
    _, deltas = run_round(model, shared={"stem": "all_rows", "head": "all_rows"})
    assert deltas["stem.running_mean"].all()


def test_code_of_one_patient_is_withheld_from_a_router_and_its_experts(run_round):  # noqa: F811
    features = FEATURES.clone()
    features[1:, 5] = 0
    receipt, deltas = run_round(model := Classifier(), lambda current: train_rows(current, model, features=features))
    for name in ("gate.weight", "experts.0.0.weight"):
        assert deltas[name].any(0).tolist() == [column != 5 for column in range(WIDTH)]
        assert receipt.withheld_tensors[name].startswith("1 of 8 columns")


def test_named_rows_are_the_modules_records_and_must_be_named_in_every_pass(observe_model):
    counter = observe_model(model := create_network(), 99, shared={"stem": "named_rows"})
    for step in range(3):
        counter.add_records(
            range(ROW_COUNT * step, ROW_COUNT * (step + 1)), rows={"stem": torch.arange(ROW_COUNT) < step}
        )
        model(*create_features()).sum().backward()
        take_step(model)
    assert read_record_counts(counter) == {0: 21, 1: 3, "stem": 3}
    with pytest.raises(moefed.InvalidInputError, match=r"add_records\(ids, rows=\{'stem': mask\}\)"):
        train_steps(model, counter, create_features)


def test_module_has_only_the_rows_of_the_passes_that_trained_it(observe_model):
    model = Network(lambda model, rows, task: model.heads[task](model.route(rows)))
    model.heads = nn.ModuleList(nn.Linear(WIDTH, 1) for _ in range(2))
    counter, losses = observe_model(model, 99, shared={"heads.*": "all_rows"}), []
    for task, ids in enumerate([range(ROW_COUNT), ["rare"] * ROW_COUNT]):
        counter.add_records(ids)
        losses.append(model(*create_features(), task).sum())
    sum(losses).backward()
    take_step(model)
    assert read_record_counts(counter).items() >= {"heads.0": ROW_COUNT, "heads.1": 1}.items()


@pytest.mark.parametrize(
    ("shared", "rows", "expected_text"),
    [
        (["stem"], None, "expected a mapping"),
        ({"stem": "all"}, None, "expected one of"),
        ({"encoder": "all_rows"}, None, "matches no module"),
        ({"stem": "all_rows"}, {"stem": [True, False]}, "does not declare"),
        ({"stem": "named_rows"}, {"stem": [0, 1]}, "expected 2 booleans"),
        ({"stem": "named_rows"}, {"stem": [True]}, "expected 2 booleans"),
        ({"stem": "named_rows"}, [True, False], "expected a mapping"),
    ],
)
def test_invalid_declaration_is_refused(observe_model, shared, rows, expected_text):
    with pytest.raises(moefed.InvalidInputError, match=expected_text):
        observe_model(create_network(), 99, shared=shared).add_records(["a", "b"], rows=rows)
