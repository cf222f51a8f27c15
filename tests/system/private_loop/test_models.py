"""Models whose structure or size once broke the private loop."""

from functools import cache, partial

import psutil
import pytest
import torch

import moefed.torch
from system.harness.local_cluster import run_site_command, set_epsilon, start_local_cluster, start_private_cluster
from system.harness.models import WIDTH, ClinicModel, create_patients
from system.harness.private_steps import compute_loss_metric, skip_release_waits, start_campaign, take_private_step


class Classifier(ClinicModel):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__()
        self.stem, self.head = torch.nn.Linear(WIDTH, WIDTH), torch.nn.Linear(4, 4)

    def forward(self, tokens):
        return self.head(super().forward(self.stem(tokens)))

    def compute_loss(self, tokens):
        return torch.nn.functional.cross_entropy(self(tokens), tokens[:, :4].argmax(1))


def test_default_step_is_stable_with_a_large_cohort():
    model, patients = Classifier(), create_patients(6000, token_count=16)
    initial_loss = model.compute_loss(held_out_tokens := torch.randn(2000, WIDTH))
    with (
        start_local_cluster(model, "--backbone=shared") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), Classifier) as site,
    ):
        for _ in range(2):
            take_private_step(site, patients)
            version = cluster.close_round()
        site.load_latest(version)
        site.copy_weights(model)
    assert model.compute_loss(held_out_tokens) <= 2 * initial_loss


def load_switch_transformer(path):
    from transformers import SwitchTransformersForConditionalGeneration

    return SwitchTransformersForConditionalGeneration.from_pretrained(path, dtype=torch.bfloat16)


def compute_language_loss(model, tokens):
    return model(input_ids=tokens, labels=tokens).loss


def test_switch_transformer_which_casts_its_router_in_each_pass_trains_in_bfloat16(caplog):
    from transformers import SwitchTransformersForConditionalGeneration as ModelClass

    sizes = {"vocab_size": 48, "d_model": 16, "d_kv": 8, "d_ff": 24, "num_heads": 2, "num_experts": 4}
    depths = {"num_layers": 2, "num_decoder_layers": 2, "num_sparse_encoder_layers": 1, "num_sparse_decoder_layers": 1}
    model = ModelClass(ModelClass.config_class(**sizes, **depths, decoder_start_token_id=0))
    patients = dict(enumerate(torch.randint(2, 48, (20, 1, 8))))
    with (
        start_local_cluster(model, "--preset=switch", "--backbone=frozen") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), partial(load_switch_transformer, cluster.model_path)) as site,
    ):
        for _ in range(2):
            assert take_private_step(site, patients, compute_language_loss).status == "accepted"
            cluster.close_round()
    assert "add nothing" not in caplog.text


@cache
def load_cohort():
    return create_patients(1500)


class LoaderModel(ClinicModel):
    def __init__(self):
        super().__init__()
        self.patients = load_cohort()


def test_cohort_that_the_model_can_reach_is_not_restored_for_each_patient():
    cpu_seconds = []
    with start_local_cluster(ClinicModel(), "--backbone=shared", site_count=2) as cluster:
        for index, create_model in enumerate([ClinicModel, LoaderModel]):
            with moefed.torch.Site(cluster.get_site_config(index), create_model) as site:
                site.load_latest()
                site.evaluate_patients(load_cohort(), compute_loss_metric, {"loss": (0, 5)})
                cpu_seconds.append(psutil.Process(site._worker._process.pid).cpu_times().user)
    assert cpu_seconds[1] <= 4 * cpu_seconds[0]


def create_model_with_adapted_router():
    import peft

    return peft.get_peft_model(ClinicModel(), peft.LoraConfig(r=2, target_modules=r"experts\.\d\.[02]|gate"))


@torch.no_grad()
def create_model_that_avoids_experts_2_and_3():
    model = ClinicModel()
    model.gate.weight.copy_(torch.tensor([0.2, 0.1, -0.1, -0.2])[:, None])
    for expert, output in zip(model.experts, (-1, -1, 1, 1), strict=True):
        expert[2].weight.zero_()
        expert[2].bias.fill_(output)
    return model


def test_evaluation_with_an_adapted_router_is_not_routed_to_reserved_experts():
    model = create_model_that_avoids_experts_2_and_3()
    held_out = {identifier: tokens.abs() for identifier, tokens in create_patients(50).items()}
    with (
        start_local_cluster(model, "--reserve=2,3=site-000") as cluster,
        moefed.torch.Site(set_epsilon(cluster, 1e8), create_model_with_adapted_router) as site,
    ):
        means = next(site.iterate_rounds()).evaluate_patients(held_out, compute_loss_metric, {"loss": (0, 5)})
    assert means["loss"] == pytest.approx(model.compute_loss(torch.cat(list(held_out.values()))).item(), abs=0.05)


def compute_loss_without_calling_the_router(model, records):
    scores = (records @ model.gate.weight.T).softmax(1)
    return (model.experts[0](records) * scores[:, :1] - 1).square().mean()


def test_router_that_ignores_a_reservation_is_an_error_and_is_charged_at_most_three_times():
    skip_release_waits()
    with start_private_cluster(ClinicModel(), "--reserve=2,3=site-000", round_duration="15m") as cluster:
        config_path, epsilons = set_epsilon(cluster, 1e4), []
        for expected in [*["cannot route to this site's reserved experts"] * 3, "have failed 3 times"]:
            start_campaign(cluster, len(epsilons))
            with (
                moefed.torch.Site(config_path, ClinicModel) as site,
                pytest.raises(moefed.InvalidInputError, match=expected),
            ):
                take_private_step(site, create_patients(20), compute_loss_without_calling_the_router)
            epsilons.append(run_site_command(cluster, "log")["max_epsilon"])
    assert 0 < epsilons[0] < epsilons[1] < epsilons[2] == epsilons[3]
