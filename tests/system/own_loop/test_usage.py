"""A site has weight only in what its data trained, and its progress waits for its turn."""

import pytest
import torch
from torch import nn

import moefed.torch
from system.harness.local_cluster import read_version
from system.harness.models import MixtureClassifier, copy_state, create_language_model, create_notes, take_step
from system.own_loop.study import (
    QWEN,
    BranchClassifier,
    Cohort,
    Study,
    add_expert_adapters,
    assert_same_weights,
    count_tokens,
)


def test_gradient_that_crosses_a_round_is_counted_where_it_is_applied():
    """The loop steps after every 4 batches, and a round has 6."""
    study, cohort = Study(model := MixtureClassifier()), Cohort(960, batch_size=160)
    optimizer, batch_count, accumulated_tokens = torch.optim.SGD(model.parameters(), lr=0.05), 0, 0
    with study.open_site(model) as site:
        for training_round in site.iterate_rounds(2):
            applied_tokens = 0
            if model.head.weight.grad is None or not model.head.weight.grad.any():
                accumulated_tokens = 0  # A load may clear the gradients.
            for rows in cohort.batches:
                cohort.compute_loss(model, rows, training_round).backward()
                batch_count, accumulated_tokens = batch_count + 1, accumulated_tokens + 2 * len(rows)
                if batch_count % 4 == 0:
                    optimizer.step()
                    optimizer.zero_grad()
                    applied_tokens, accumulated_tokens = applied_tokens + accumulated_tokens, 0
            assert count_tokens(training_round.submit()) == applied_tokens
            study.cluster.close_round()


PENALTIES = {
    "proximal": (torch.optim.AdamW, lambda weight, anchor: 0.005 * (weight - anchor).square().sum()),
    "l1": (torch.optim.SGD, lambda weight, anchor: 1e-3 * weight.abs().sum()),
}


@pytest.mark.parametrize("penalty", PENALTIES)
@pytest.mark.parametrize("declaration", ["all_rows", "named_rows"])
def test_penalty_on_an_unused_head_does_not_dilute_the_clinic_that_trains_it(penalty, declaration):
    class TwoTaskClassifier(MixtureClassifier):
        def __init__(self, is_rare_task):
            super().__init__()
            self.rare_head, self.is_rare_task = nn.Linear(32, 3), is_rare_task

        def forward(self, features):
            return (self.rare_head if self.is_rare_task else self.head)(self.mix_experts(self.encoder(features)))

    study, (optimizer_class, compute_penalty) = Study(TwoTaskClassifier(False), site_count=2), PENALTIES[penalty]
    for index, cohort in enumerate([Cohort(4096), Cohort(256, seed=1)]):
        shared = {"": "all_rows", "rare_head": declaration}
        if declaration == "named_rows":
            cohort.row_masks = {"rare_head": torch.full((cohort.row_count,), index == 1)}
        with study.open_round(
            model := TwoTaskClassifier(index == 1), site_index=index, shared=shared
        ) as training_round:
            anchors, optimizer = copy_state(model), optimizer_class(model.parameters(), lr=1e-3)
            for rows in cohort.batches:
                terms = [compute_penalty(weight, anchors[name]) for name, weight in model.named_parameters()]
                take_step(optimizer, cohort.compute_loss(model, rows, training_round) + sum(terms))
            training_round.submit()
    assert_same_weights(study.publish_version(), {"rare_head.weight": model.rare_head.weight.detach()})


@pytest.mark.parametrize("has_optimizer", [True, False])
def test_masked_experts_of_a_fused_tensor_do_not_dilute_the_clinic_that_trains_them(has_optimizer):
    def train_site(site_index, row_count, tuned_experts):
        model, mask = create_language_model(), torch.zeros(4, 1, 1).index_fill(0, torch.tensor(tuned_experts), 1)
        experts = model.model.layers[0].mlp.experts
        for parameter in experts.parameters():
            parameter.register_hook(lambda gradient: gradient * mask)
        optimizer, notes = torch.optim.AdamW(experts.parameters(), lr=1e-3), create_notes(row_count, seed=row_count)
        with study.open_round(model, site_index=site_index) as training_round:
            if not has_optimizer:
                training_round.create_writer(lambda: None)
            for batch in training_round.iterate_batches(notes, range(row_count), batch_size=64):
                model.zero_grad()
                model(input_ids=batch, labels=batch).loss.backward()
                if has_optimizer:
                    optimizer.step()
                else:
                    for parameter in experts.parameters():
                        parameter.data.sub_(parameter.grad + 1e-5 * parameter.data, alpha=0.1)
            assert sorted(training_round.submit().selection.tokens) == tuned_experts
        return experts.down_proj.detach()

    study = Study(create_language_model(), QWEN, backbone="frozen", site_count=2)
    train_site(0, 1024, [0, 1])
    trained = train_site(1, 256, [2, 3])
    expected = {f"model.layers.0.mlp.experts.{expert}.down_proj.weight": trained[expert] for expert in [2, 3]}
    assert_same_weights(study.publish_version(), expected)


def test_expert_without_an_upload_turn_sends_its_training_later():
    """Feature 1 is non-zero only in round 1, so only that round changes column 1 of an expert's first matrix."""
    model, cohort = MixtureClassifier(), Cohort()
    model.encoder = model.norm = nn.Identity()
    study, initial, cohort.features = Study(model), copy_state(model), torch.randn(1024, 32)
    with study.open_site(model, moefed.torch.UploadPolicy(max_experts=2)) as site:
        for training_round in site.iterate_rounds(3):
            cohort.train_model(model, training_round)
            assert len(training_round.submit().selection.tokens) == 2
            version, cohort.features[:, 1] = study.cluster.close_round(), 0
    published = read_version(study.cluster, version)
    for name in [f"experts.{expert}.0.weight" for expert in range(4)]:
        assert (published[name] - initial[name])[:, 1].any(), name


def test_carried_progress_is_not_scaled_to_a_tiny_last_step():
    study, cohort = Study(model := MixtureClassifier(expert_count=2), round_duration="8s"), Cohort(68)
    with study.open_site(model) as site:
        phases = [(torch.arange(60), 0.1), (torch.arange(60, 68), 0.001)]
        for (rows, learning_rate), training_round in zip(phases, site.iterate_rounds(), strict=False):
            cohort.train_model(model, training_round, rows.split(8), torch.optim.SGD(model.parameters(), learning_rate))
            receipt = training_round.submit()
    assert receipt.is_acknowledged
    assert min(receipt.selection.carry_scales.values()) >= 0.05


def test_adapter_round_after_a_withheld_round_sends_a_layer_with_constant_input():
    model = BranchClassifier(nn.Linear(32, 32), lambda layer, hidden: hidden * layer(torch.ones_like(hidden)))
    study, cohort = Study(model, round_duration="8s"), Cohort(batch_size=16)
    with study.open_site(model) as site:
        add_expert_adapters(model, "encoder|branch|")
        rounds = site.iterate_rounds()
        cohort.train_model(model, training_round := next(rounds), cohort.batches[:2])
        assert training_round.submit().status == "withheld"
        training_round = next(rounds)
        study.cluster.run_command("round", "pause")
        cohort.train_model(model, training_round)
        assert training_round.submit().is_acknowledged
    assert study.publish_deltas()["branch.weight"].any()
