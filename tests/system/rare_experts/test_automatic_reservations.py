"""Clinics with a task of their own get experts without an operator, in both loops. The data is synthetic."""

from contextlib import ExitStack

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

import moefed.torch
from system.harness.local_cluster import set_epsilon, start_local_cluster
from system.harness.models import create_language_model, take_step
from system.harness.private_steps import start_fork_server

WIDTH, CLASS_COUNT, EXPERT_COUNT = 16, 8, 32
COMMON_CLASSES, RARE_CLASSES, OTHER_RARE_CLASSES = (0, 1), (2, 3), (4, 5)
CONFLICTING_CLASSES = 6, 7
CLINIC_SIZE, HOSPITAL_SIZE = 80, 400


class Mixture(nn.Module):
    def __init__(self, has_bias=True):
        super().__init__()
        torch.manual_seed(0)
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT, bias=has_bias)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, CLASS_COUNT) for _ in range(EXPERT_COUNT))

    def forward(self, inputs):
        scores, choices = self.gate(inputs).topk(2)
        outputs = inputs.new_zeros(len(inputs), CLASS_COUNT)
        for expert in choices.unique().tolist():
            rows, ranks = torch.where(choices == expert)
            outputs = outputs.index_add(
                0, rows, self.experts[expert](inputs[rows]) * scores.softmax(1)[rows, ranks, None]
            )
        return outputs

    def compute_loss(self, records):
        return nn.functional.cross_entropy(self(records[0]), records[1])


def create_cohort(classes, size, seed):
    """The inputs are uncentered. Each class has a direction, and `CONFLICTING_CLASSES` have the common ones."""
    labels = torch.tensor(classes).repeat(size // len(classes))
    noise = torch.randn(len(labels), WIDTH, generator=torch.Generator().manual_seed(seed))
    return 0.5 + 0.5 * noise + 4 * torch.eye(WIDTH)[labels % 6], labels


def iterate_own_rounds(stack, kit, model, cohort):
    optimizer, rows = torch.optim.SGD(model.parameters(), 0.1), range(len(cohort[1]))
    for training_round in stack.enter_context(moefed.torch.Site(kit, model)).iterate_rounds():
        for batch in training_round.iterate_batches(rows, record_ids=rows, batch_size=80, min_step_count=2):
            take_step(optimizer, model.compute_loss([tensor[batch] for tensor in cohort]))
        yield training_round.submit()


def iterate_private_rounds(stack, kit, cohort):
    patients = {row: (cohort[0][[row]], cohort[1][[row]]) for row in range(len(cohort[1]))}
    for training_round in stack.enter_context(moefed.torch.Site(kit, Mixture)).iterate_rounds():
        training_round.train_patients(patients, Mixture.compute_loss)
        yield training_round.submit()


def run_rounds(cluster, loops, round_count, output):
    for _ in range(round_count):
        assert "refused" not in [next(loop).status for loop in loops]
        cluster.close_round()
    return cluster.run_command("model", "export", "--output", output)["models"]


def measure_accuracy(export, classes, has_bias=True):
    (model := Mixture(has_bias)).load_state_dict(load_file(export["output"]))
    inputs, labels = create_cohort(classes, 400, seed=99)
    return (model(inputs).argmax(1) == labels).float().mean()


@pytest.mark.parametrize("has_bias", [True, False])
def test_own_loop_gives_two_rare_tasks_different_experts(tmp_path, has_bias):
    tasks = RARE_CLASSES, RARE_CLASSES, OTHER_RARE_CLASSES, *[COMMON_CLASSES] * 3
    cohorts = [
        create_cohort(task, CLINIC_SIZE if index < 4 else HOSPITAL_SIZE, index) for index, task in enumerate(tasks)
    ]
    with start_local_cluster(Mixture(has_bias), site_count=len(tasks)) as cluster, ExitStack() as stack:
        loops = [
            iterate_own_rounds(stack, cluster.get_site_config(index), Mixture(has_bias), cohort)
            for index, cohort in enumerate(cohorts)
        ]
        exports = run_rounds(cluster, loops, 8, tmp_path / "model.safetensors")
        assert [export["sites"] for export in exports] == [[], ["site-000", "site-001"], ["site-002"]]
        for export, classes in zip(exports, (COMMON_CLASSES, RARE_CLASSES, OTHER_RARE_CLASSES), strict=True):
            assert measure_accuracy(export, classes, has_bias) > 0.95
        assert sum("reserved automatically" in advice for advice in cluster.run_command("status")["advice"]) == 2
        cluster.run_command("settings", "set", "--reservation-mode=manual")
        assert len(run_rounds(cluster, loops, 2, tmp_path / "model.safetensors")) == 1


def test_private_loop_reserves_experts_for_a_rare_task(tmp_path):
    """The kits' epsilon makes the noise negligible."""
    start_fork_server()
    cohorts = [
        create_cohort(CONFLICTING_CLASSES, 20, 0),
        *(create_cohort(COMMON_CLASSES, 100, seed) for seed in (1, 2)),
    ]
    with start_local_cluster(Mixture(), site_count=len(cohorts)) as cluster, ExitStack() as stack:
        loops = [
            iterate_private_rounds(stack, set_epsilon(cluster, 1e8, index), cohort)
            for index, cohort in enumerate(cohorts)
        ]
        hospitals, clinic = run_rounds(cluster, loops, 12, tmp_path / "model.safetensors")
    assert clinic["sites"] == ["site-000"]
    assert measure_accuracy(hospitals, COMMON_CLASSES) > 0.95 and measure_accuracy(clinic, CONFLICTING_CLASSES) > 0.95


def create_notes(first_word, note_count):
    """Each word of a site's 12 follows from the previous one."""
    return first_word + (torch.arange(note_count)[:, None] + torch.arange(8)) % 12


def iterate_language_rounds(stack, kit, notes):
    model, rows = create_language_model(num_experts=32, initializer_range=0.3), range(len(notes))
    optimizer = torch.optim.Adam(model.parameters(), 0.02)
    for training_round in stack.enter_context(moefed.torch.Site(kit, model)).iterate_rounds():
        for batch in training_round.iterate_batches(rows, record_ids=rows, batch_size=32):
            take_step(optimizer, model(notes[batch], labels=notes[batch]).loss)
        yield training_round.submit()


def test_language_model_reserves_experts_for_a_clinic_with_its_own_words(tmp_path):
    model, notes = (
        create_language_model(num_experts=32, initializer_range=0.3),
        [create_notes(24, 32), *[create_notes(0, 256)] * 3],
    )
    notes[-1] = notes[-1][:32]
    options = "--preset=qwen-moe", "--backbone=shared", "--privacy=public"
    with start_local_cluster(model, *options, site_count=len(notes)) as cluster, ExitStack() as stack:
        loops = [iterate_language_rounds(stack, cluster.get_site_config(index), notes[index]) for index in range(4)]
        hospitals, clinic = run_rounds(cluster, loops, 6, tmp_path / "model")
    assert clinic["sites"] == ["site-000"]
    losses = [
        type(model).from_pretrained(export["output"])(notes[0], labels=notes[0]).loss for export in (clinic, hospitals)
    ]
    assert losses[0] < losses[1]
