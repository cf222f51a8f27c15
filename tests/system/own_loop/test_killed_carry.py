"""Killed carry."""

import multiprocessing
import time

import torch
from torch import nn

import moefed.torch
from system.harness import wait_until
from system.harness.local_cluster import start_local_cluster
from system.harness.models import take_step

EXPERT_COUNT, WIDTH = 24, 512


class WideModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, EXPERT_COUNT, bias=False)
        self.gate.weight.data = torch.eye(EXPERT_COUNT, WIDTH)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))

    def forward(self, features):
        weights, choices = self.gate(features).softmax(1).max(1)
        output = torch.zeros_like(features)
        for index in choices.unique().tolist():
            (rows,) = torch.where(choices == index)
            output = output.index_add(0, rows, self.experts[index](features[rows]) * weights[rows, None])
        return output


def train_round(training_round, model):
    experts = torch.cat([torch.zeros(128, dtype=torch.long), torch.arange(1, EXPERT_COUNT).repeat(10)])
    features = 0.1 * torch.randn(len(experts), WIDTH) + 3 * nn.functional.one_hot(experts, WIDTH)
    training_round.add_records([f"{training_round.base_version}-{row}" for row in range(len(features))])
    take_step(torch.optim.SGD(model.parameters(), lr=0.1), (model(features) - 1).square().mean())
    return training_round.submit()


def run_first_process(config_path, has_submitted):
    with moefed.torch.Site(config_path, model := WideModel()) as site:
        for training_round in site.iterate_rounds(1):
            train_round(training_round, model)
            has_submitted.set()
            time.sleep(60)


def test_kill_after_the_spool_keeps_the_withheld_training():
    """Expert 0 is sent, and the other 23 are below the floor."""
    context = multiprocessing.get_context("spawn")
    with start_local_cluster(model := WideModel(), "--backbone=shared") as cluster:
        config_path, has_submitted = cluster.get_site_config(0), context.Event()
        process = context.Process(target=run_first_process, args=(config_path, has_submitted), daemon=True)
        process.start()
        carry_directory = config_path.with_suffix(".state") / "carry"

        def is_writing():
            return len(list(carry_directory.glob("*.npz"))) >= 4

        wait_until(lambda: is_writing() or has_submitted.is_set(), 90, 0.001)
        process.kill()
        process.join()
        with moefed.Site(config_path) as client:
            client.resume_submissions()
            is_counted = any(receipt.is_acknowledged for receipt in client.list_receipts())
        if is_counted:
            cluster.close_round()
        with moefed.torch.Site(config_path, model) as site:
            for training_round in site.iterate_rounds(1):
                selection = train_round(training_round, model).selection
    expected_tokens = (EXPERT_COUNT - 1) * 10 * (1 + is_counted)
    carried_tokens = sum(selection.carried_tokens.values())
    print(
        f"killed round counted: {is_counted}; carried tokens after the next round: {carried_tokens}, expected"
        f" {expected_tokens}"
    )
    assert carried_tokens >= expected_tokens
