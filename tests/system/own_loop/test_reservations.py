"""A site with reserved experts keeps its own loop."""

import copy
import os

import pytest
import torch
import transformers
from lightning.pytorch.plugins.environments import TorchElasticEnvironment

import moefed.torch
from system.harness.models import MixtureClassifier, create_notes, take_step
from system.harness.processes import run_ranks
from system.own_loop.study import ALL_ROWS, QWEN, Cohort, Study, add_expert_adapters
from system.own_loop.test_lightning import LightningClassifier, create_rows, create_trainer

RESERVATION = "--reserve=2,3=site-000"


def test_balancing_bias_moves_only_by_its_own_steps():
    class BalancedRouter(torch.nn.Linear):
        def forward(self, hidden):
            logits = super().forward(hidden) + self.balancing_bias
            if self.training:
                loads = logits.topk(2).indices.flatten().bincount(minlength=4).float()
                self.balancing_bias += 0.001 * (loads.mean() - loads).sign()
            return logits

    model = MixtureClassifier()
    model.gate = BalancedRouter(32, 4, bias=False)
    model.gate.register_buffer("balancing_bias", torch.zeros(4))
    study = Study(model, RESERVATION)
    with study.open_round(model) as training_round:
        Cohort().train_model(model, training_round, optimizer=torch.optim.SGD(model.parameters(), lr=0.01))
        training_round.submit()
    assert torch.cat([model.gate.balancing_bias, study.publish_version()["gate.balancing_bias"]]).abs().max() < 0.017


def train_reserved_rank(rank, config_path, framework):
    module = LightningClassifier()
    model = add_expert_adapters(module.network, modules_to_save=["gate"]) if framework == "peft" else module.network
    model = model if framework == "lightning" else torch.nn.parallel.DistributedDataParallel(model)
    with moefed.torch.Site(config_path, model, shared=ALL_ROWS) as site:
        training_round = next(site.iterate_rounds())
        if framework == "lightning":
            os.environ["GROUP_RANK"] = "0"
            trainer = create_trainer(training_round, devices=2, strategy="ddp", plugins=[TorchElasticEnvironment()])
            trainer.fit(module, torch.utils.data.DataLoader(create_rows(1024), batch_size=64))
        else:
            Cohort().train_model(model, batches=training_round.iterate_batches(range(1024), range(1024), batch_size=64))
        return training_round.submit().selection.tokens


@pytest.mark.parametrize("framework", ["torch", "peft", "lightning"])
def test_ddp_needs_no_search_for_unused_parameters(framework):
    config_path = Study(MixtureClassifier(), RESERVATION).cluster.get_site_config(0)
    assert run_ranks(train_reserved_rank, config_path, framework) == [{2: 1024, 3: 1024}] * 2


@pytest.mark.parametrize("is_added_in_round", [False, True])
def test_adapter_on_the_router_learns_to_select_the_reserved_experts(is_added_in_round):
    published_model, cohort = MixtureClassifier(), Cohort(batch_size=16)
    cohort.features += 2  # The clinic's patients differ from those of other sites.
    study, model = Study(published_model, RESERVATION), copy.deepcopy(published_model)
    if not is_added_in_round:
        add_expert_adapters(model, "gate|")
    with study.open_round(model) as training_round:
        if is_added_in_round:
            add_expert_adapters(model, "gate|")
        cohort.train_model(model, training_round, optimizer=torch.optim.AdamW(model.parameters(), lr=1e-2))
        training_round.submit()
    published_model.load_state_dict(study.publish_version())
    choices = published_model.gate(published_model.norm(published_model.encoder(cohort.features))).topk(2).indices
    assert (choices >= 2).float().mean() >= 0.9


def test_sigmoid_router_with_a_correction_bias_selects_the_reserved_experts():
    sizes = {"vocab_size": 48, "hidden_size": 32, "intermediate_size": 32, "moe_intermediate_size": 16}
    experts = {
        "n_routed_experts": 8,
        "num_experts_per_tok": 2,
        "first_k_dense_replace": 0,
        "n_group": 1,
        "topk_group": 1,
    }
    widths = dict.fromkeys(["kv_lora_rank", "q_lora_rank", "qk_rope_head_dim", "qk_nope_head_dim", "v_head_dim"], 8)
    layers = {"num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2}
    model = transformers.DeepseekV3ForCausalLM(transformers.DeepseekV3Config(**sizes, **experts, **widths, **layers))
    model.model.layers[0].mlp.gate.e_score_correction_bias.copy_(torch.tensor([3, 3, -3, -1, 0, -1, 0, -1]) / 10)
    model.lm_head.requires_grad_(False)
    notes, optimizer = create_notes(1024, seed=0), torch.optim.AdamW(model.parameters(), lr=1e-4)
    with Study(model, QWEN, RESERVATION).open_round(model) as training_round:
        for batch in training_round.iterate_batches(notes, range(1024), batch_size=64):
            take_step(optimizer, model(batch, attention_mask=torch.ones_like(batch), labels=batch).loss)
        assert training_round.get_token_counts() == {2: notes.numel(), 3: notes.numel()}
        assert training_round.submit().is_acknowledged
