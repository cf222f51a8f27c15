"""What clinics of a few hundred patients learn and send."""

from contextlib import ExitStack

import torch
from torch import nn

import moefed.torch
from system.harness import expect_failure
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import PatientClassifier, take_step

EXPERT_COUNT, USED_EXPERT_COUNT = 256, 40
CAMPAIGN_STEP_COUNT, FEATURE_COUNT, CLASS_COUNT = 40, 64, 10


class RoutedModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(USED_EXPERT_COUNT, EXPERT_COUNT, bias=False)
        self.gate.weight.data = 20 * torch.eye(EXPERT_COUNT, USED_EXPERT_COUNT)
        self.experts = nn.ModuleList(nn.Linear(USED_EXPERT_COUNT, 2, bias=False) for _ in range(EXPERT_COUNT))

    def compute_loss(self, tokens):
        scores, choices = self.gate(tokens).mean(0).topk(2)
        outputs = torch.stack([self.experts[expert](tokens) for expert in choices.tolist()], -1)
        return (outputs @ scores.softmax(0) - 1).square().mean()


def test_clinic_uploads_most_of_40_experts_that_have_eight_patients_each():
    patients = {index: 0.1 * torch.randn(16, USED_EXPERT_COUNT) for index in range(160)}
    for index, tokens in patients.items():
        tokens[:, (first_expert := 2 * index % USED_EXPERT_COUNT) : first_expert + 2] += 1
    with (
        start_local_cluster(RoutedModel()) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), RoutedModel) as site,
    ):
        (training_round := next(site.iterate_rounds())).train_patients(patients, RoutedModel.compute_loss)
        sent_experts = training_round.submit().selection.tokens.keys() & range(USED_EXPERT_COUNT)
    with expect_failure("C2b", strict=False):
        assert len(sent_experts) >= USED_EXPERT_COUNT * 2 / 3


def create_model():
    return PatientClassifier(FEATURE_COUNT, expert_count=2, class_count=CLASS_COUNT)


def create_cohort(patient_count):
    labels = torch.arange(patient_count) % CLASS_COUNT
    noise = torch.randn(patient_count, FEATURE_COUNT, generator=torch.Generator().manual_seed(patient_count))
    return noise + 5 * torch.eye(FEATURE_COUNT)[labels], labels


def train_privately(cohorts):
    model, options = create_model(), ('--training-config={"budget_share": 1}', "--backbone=shared")
    with start_local_cluster(model, *options, site_count=len(cohorts)) as cluster, ExitStack() as stack:
        kits = map(cluster.get_site_config, range(len(cohorts)))
        sites = [stack.enter_context(moefed.torch.Site(kit, create_model)) for kit in kits]
        for rounds in zip(*(site.iterate_rounds(CAMPAIGN_STEP_COUNT) for site in sites), strict=True):
            for training_round, (features, labels) in zip(rounds, cohorts, strict=True):
                patients = {row: (features[[row]], labels[[row]]) for row in range(len(labels))}
                training_round.train_patients(patients, PatientClassifier.compute_loss)
                training_round.submit()
            version = cluster.close_round()
        model.load_state_dict(read_version(cluster, version))
    return model


def test_private_clinics_of_70_and_80_patients_beat_the_smaller_one_alone():
    cohorts, local_model = [create_cohort(70), create_cohort(80)], create_model()
    for _ in range(CAMPAIGN_STEP_COUNT):
        take_step(torch.optim.SGD(local_model.parameters(), lr=0.5), local_model.compute_loss(cohorts[0]))
    features, labels = create_cohort(2000)
    local_accuracy, federated_accuracy = (
        (model(features).argmax(1) == labels).float().mean() for model in (local_model, train_privately(cohorts))
    )
    with expect_failure("S3"):
        assert federated_accuracy >= local_accuracy
