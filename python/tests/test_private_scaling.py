"""The scales of a head and of large experts in a private step."""

from functools import partial

import pytest
import torch
from torch import nn

import moefed.torch
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, create_patients, remove_noise, take_step
from seeded_noise import seed_noise  # noqa: F401


class PretrainedModel(ClinicModel):
    """A new head on small, uncentered features, to which the experts add little."""

    def __init__(self, has_bias=True):
        super().__init__()
        self.head = nn.Linear(32, 2, has_bias)

    def forward(self, tokens):
        return self.head(0.01 * tokens.repeat(1, 32)[:, :32] + 0.03 + 1e-5 * super().forward(tokens).sum())


def compute_label_loss(model, tokens):
    return nn.functional.cross_entropy(model(tokens), (tokens[:, 0] > 0).long())


def create_adapted_model():
    import peft

    config = peft.LoraConfig(r=2, target_modules=r"experts\.\d\.0", modules_to_save=["head"])
    return peft.get_peft_model(PretrainedModel(), config)


@pytest.mark.parametrize(
    ("has_bias", "create_model"),
    [(True, PretrainedModel), (False, partial(PretrainedModel, False)), (True, create_adapted_model)],
)
def test_head_on_small_uncentered_inputs_learns_in_five_steps(start_cluster, has_bias, create_model):
    """The first loss is 0.69."""
    cluster, patients = start_cluster(model := PretrainedModel(has_bias), "--backbone=shared"), create_patients(100, 1)
    with moefed.torch.Site(remove_noise(cluster), create_model) as site:
        for _ in range(5):
            take_step(site, patients, compute_label_loss)
            version = cluster.close_round()
    model.load_state_dict(export_tensors(cluster, version))
    assert compute_label_loss(model, torch.cat(list(patients.values()))) < 0.3


def test_noise_in_a_large_expert_has_the_norm_of_that_in_16384_parameters(start_cluster):
    create_model = partial(ClinicModel, hidden_width=2**18 // (WIDTH + 5))
    cluster = start_cluster(create_model(), "--backbone=shared")
    with moefed.torch.Site(cluster.get_site_config(0), create_model) as site:
        [expert, *_] = take_step(site, create_patients(3)).selection.tokens
    published, base = export_tensors(cluster, cluster.close_round()), export_tensors(cluster, 0)
    change = torch.cat([(published[name] - base[name]).ravel() for name in base if f"experts.{expert}." in name])
    assert change.norm() == pytest.approx(1.6 * 0.007 * 16_384**0.5, rel=0.02)
