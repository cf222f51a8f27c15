"""The experts that a private step sends, and their token counts."""

from functools import partial

import pytest
import torch
from torch import nn

import moefed
import moefed.torch
from private_sites import ClinicModel, create_patients, take_step
from seeded_noise import seed_noise  # noqa: F401

TWO_LAYERS = """
format = 1
rule = [
    { pattern = "layers.{layer}.experts.{expert}.*", role = "expert" },
    { pattern = "layers.{layer}.gate.*", role = "router" },
]
"""


class PairedModel(nn.Module):
    """A patient's records are the first of two adjacent experts, and the number of tokens for each."""

    def __init__(self, expert_count):
        super().__init__()
        self.gate = nn.Linear(3, expert_count, bias=False)
        self.experts = nn.ModuleList(nn.Linear(3, 2, bias=False) for _ in range(expert_count))

    def forward(self, tokens, first_expert):
        weights = self.gate(tokens)[:, first_expert : first_expert + 2].softmax(1)
        return sum(weights[:, rank, None] * self.experts[first_expert + rank](tokens) for rank in range(2))

    def compute_loss(self, records):
        first_expert, token_count = records
        return (self(torch.ones(token_count, 3), first_expert) - 1).square().mean()


class TwoLayerModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList([PairedModel(4), PairedModel(4)])

    def compute_loss(self, records):
        return self.layers[0].compute_loss(records)


def run_steps(cluster, model, cohorts):
    receipts, create_model = (
        [],
        partial(PairedModel, len(model.experts)) if isinstance(model, PairedModel) else type(model),
    )
    with moefed.torch.Site(cluster.get_site_config(0), create_model) as site:
        for cohort in cohorts:
            receipts.append(take_step(site, dict(enumerate(cohort)), type(model).compute_loss))
            cluster.close_round()
    return receipts


def test_clinic_sends_the_20_of_256_experts_that_it_uses(start_cluster):
    cluster, cohort = start_cluster(model := PairedModel(256)), [(2 * index % 20, 16) for index in range(150)]
    for receipt in run_steps(cluster, model, [cohort] * 2):
        tokens = receipt.selection.tokens
        assert len(tokens.keys() & range(20)) >= 16
        assert sum(count for expert, count in tokens.items() if expert >= 20) < 0.05 * sum(tokens.values())


@pytest.mark.parametrize(("patient_count", "kit_text"), [(700, ""), (150, "epsilon = 7.9\n")])
def test_site_keeps_its_experts_when_its_cohort_or_budget_changes(start_cluster, patient_count, kit_text):
    cluster, cohort = start_cluster(model := PairedModel(64)), [(2 * index % 20, 16) for index in range(700)]
    run_steps(cluster, model, [cohort[:150]])
    cluster.get_site_config(0).write_text(cluster.get_site_config(0).read_text() + kit_text)
    for receipt in run_steps(cluster, model, [cohort[:patient_count]] * 2):
        assert len(receipt.selection.tokens) >= 16 and sum(receipt.selection.tokens.values()) > 16 * patient_count


def test_one_reserved_expert_in_a_layer_with_two_choices_is_sent(start_cluster):
    cluster = start_cluster(model := ClinicModel(), "--backbone=shared", "--reserve=3=site-000")
    assert set(run_steps(cluster, model, [create_patients(600).values()])[0].selection.tokens) == {3}


def test_hospital_sends_none_of_the_254_experts_that_it_never_uses(start_cluster):
    cluster = start_cluster(model := PairedModel(256))
    assert [set(it.selection.tokens) for it in run_steps(cluster, model, [[(0, 4)] * 300] * 4)] == [{0, 1}] * 4


@pytest.mark.parametrize("options", [(), ("--reserve=6,7=site-000",)])
def test_site_sends_no_expert_of_a_layer_that_it_never_calls(start_cluster, tmp_path, options):
    (tmp_path / "layout.toml").write_text(TWO_LAYERS)
    cluster = start_cluster(model := TwoLayerModel(), f"--layout={tmp_path}/layout.toml", *options)
    assert set(run_steps(cluster, model, [[(0, 4)] * 400])[0].selection.tokens) == {0, 1}


@pytest.mark.parametrize("lengths", [(128, 512, 2048), (2, 2, 2048)])
def test_clinic_with_unequal_records_declares_about_its_tokens(start_cluster, lengths):
    cluster, cohort = start_cluster(model := PairedModel(4)), [(0, length) for length in lengths * 50]
    for receipt in run_steps(cluster, model, [cohort] * 5):
        assert 1 / 3 < sum(receipt.selection.tokens.values()) / (2 * 50 * sum(lengths)) < 3


def test_selection_follows_a_change_of_the_routing(start_cluster):
    cluster = start_cluster(model := PairedModel(4))
    receipts = run_steps(cluster, model, [[(first_expert, 1)] * 600 for first_expert in (0, 2, 2)])
    assert [set(receipts[index].selection.tokens) for index in (0, 2)] == [{0, 1}, {2, 3}]
    assert max(receipts[1].selection.tokens.values()) < 10, "the experts that were chosen before the change have noise"


def bypass_router(model, tokens):
    return model.experts[0](tokens).sum() + model.experts[1](tokens).sum()


def test_router_that_ignores_a_reservation_is_an_error_until_it_is_corrected(start_cluster):
    cluster = start_cluster(ClinicModel(), "--backbone=shared", "--reserve=2,3=site-000")
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        with pytest.raises(moefed.ModelMismatchError, match="cannot route to this site's reserved experts"):
            take_step(site, create_patients(150), bypass_router)
        with moefed.torch.Site(cluster.get_site_config(1), ClinicModel) as other_site:
            take_step(other_site, create_patients(5))
        cluster.close_round()
        assert set(take_step(site, create_patients(150)).selection.tokens) == {2, 3}
