"""The noisy token counts of private sites, and the verdicts that the cluster derives from them."""

from contextlib import ExitStack
from functools import partial

import pytest
import torch
from torch import nn

import moefed.torch
from python.tests.seeded_noise import seed_noise  # noqa: F401
from system.harness.local_cluster import set_epsilon, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import compute_loss, skip_release_waits, start_campaign, take_private_step


@pytest.fixture(autouse=True)
def submit_at_once():
    skip_release_waits()


def train_federation(model, scripts, round_count, **options):
    """Returns each site's receipts. A script is a site's `create_model`, patients and `compute_loss`."""
    with ExitStack() as stack:
        cluster = start_private_cluster(model, site_count=len(scripts), round_duration="15m", **options)
        stack.enter_context(cluster)
        sites = [
            stack.enter_context(moefed.torch.Site(cluster.get_site_config(index), create_model))
            for index, (create_model, *_) in enumerate(scripts)
        ]
        rounds = []
        for _ in range(round_count):
            rounds.append([take_private_step(site, *script[1:]) for site, script in zip(sites, scripts, strict=True)])
            cluster.close_round()
    return list(zip(*rounds, strict=True))


def test_sites_declare_their_tokens_within_a_factor():
    """The noisy count of the patients errs by a factor below 2, and that of their lengths by more."""
    cohorts = [{}, {}]
    for patients, patient_count in zip(cohorts, (150, 900), strict=True):
        for length in 128, 512, 2048:
            patients |= create_patients(patient_count // 3, length, prefix=f"patient-{length}")
    site_receipts = train_federation(ClinicModel(), [(ClinicModel, patients) for patients in cohorts], 7)
    for patients, receipts in zip(cohorts, site_receipts, strict=True):
        declared_counts = [sum(receipt.selection.tokens.values()) for receipt in receipts]
        assert 30 * min(declared_counts) >= 2 * sum(map(len, patients.values()))


def test_clinic_with_ample_budget_joins_each_campaign():
    with (
        start_private_cluster(ClinicModel(), round_duration="15m") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site,
    ):
        for campaign in range(5):
            start_campaign(cluster, campaign)
            assert take_private_step(site, create_patients(20)).status == "accepted"
            cluster.close_round()


TOKEN_COUNT = 16


class PairedModel(nn.Module):
    """A patient's record is the index of the first of two adjacent experts."""

    def __init__(self, expert_count=64):
        super().__init__()
        self.gate = nn.Linear(3, expert_count, bias=False)
        self.experts = nn.ModuleList(nn.Linear(3, 2, bias=False) for _ in range(expert_count))

    def forward(self, tokens, first_expert):
        weights = self.gate(tokens)[:, first_expert : first_expert + 2].softmax(1)
        return sum(weights[:, rank, None] * self.experts[first_expert + rank](tokens) for rank in range(2))

    def compute_loss(self, first_expert):
        return (self(torch.ones(TOKEN_COUNT, 3), first_expert) - 1).square().mean()


def test_growing_cohort_keeps_its_weight():
    with (
        start_private_cluster(PairedModel(), round_duration="15m") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), PairedModel) as site,
    ):
        for patient_count in 300, 700, 700, 700:
            patients = {index: 2 * index % 40 for index in range(patient_count)}
            assert sum(take_private_step(site, patients).selection.tokens.values()) >= 0.4 * TOKEN_COUNT * patient_count
            cluster.close_round()


def test_clinic_keeps_its_experts_after_a_slightly_lower_epsilon():
    patients, sent_counts = {index: 2 * index % 20 for index in range(150)}, []
    with (
        start_private_cluster(PairedModel(), round_duration="15m") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), PairedModel) as site,
    ):
        for round_index in range(6):
            sent_counts.append(len(take_private_step(site, patients).selection.tokens.keys() & range(20)))
            cluster.close_round()
            if round_index == 0:
                set_epsilon(cluster, 7.9)
    assert sum(sent_counts[1:]) >= 0.5 * 20 * 5, sent_counts


def test_hospital_beside_three_small_clinics_is_no_outlier():
    scripts = [(ClinicModel, create_patients(patient_count, 2048)) for patient_count in (30, 30, 30, 600)]
    assert [receipt.status for receipt in train_federation(ClinicModel(), scripts, 4)[-1]] == ["accepted"] * 4


MODEL_WIDTH = 4096


def create_adapted_model():
    import peft

    return peft.get_peft_model(ClinicModel(MODEL_WIDTH), peft.LoraConfig(r=2, target_modules=r"experts\.\d+\.0"))


def test_site_without_adapters_is_no_outlier_among_sites_with_them():
    factories = create_adapted_model, create_adapted_model, partial(ClinicModel, MODEL_WIDTH)
    scripts = [(create_model, create_patients(150, width=MODEL_WIDTH)) for create_model in factories]
    receipts = train_federation(ClinicModel(MODEL_WIDTH), scripts, 4)[-1]
    assert [(receipt.status, receipt.outlier) for receipt in receipts] == [("accepted", None)] * 4


NOTES_LAYER, IMAGING_LAYER = 0, 1
IMAGING_EXPERTS = range(4, 8)
LAYOUT = """
format = 1

[[rule]]
pattern = "layers.{layer}.experts.{expert}.*"
role = "expert"

[[rule]]
pattern = "layers.{layer}.gate.*"
role = "router"
"""


def create_layered_model():
    return nn.ModuleDict({"layers": nn.ModuleList([ClinicModel(), ClinicModel()])})


def compute_layer_loss(model, records, layer):
    return compute_loss(model.layers[layer], records)


def test_hospital_does_not_outweigh_clinics_in_an_expert_that_it_never_used():
    hospital = create_layered_model, create_patients(400, 512), partial(compute_layer_loss, layer=NOTES_LAYER)
    clinic = create_layered_model, create_patients(150, 1), partial(compute_layer_loss, layer=IMAGING_LAYER)
    site_receipts = train_federation(create_layered_model(), [hospital, clinic, clinic, clinic], 2, layout=LAYOUT)
    for receipts in zip(*site_receipts, strict=True):
        for expert in IMAGING_EXPERTS:
            hospital_count, *clinic_counts = (receipt.selection.tokens.get(expert, 0) for receipt in receipts)
            assert hospital_count <= sum(clinic_counts)
