"""A tensor that changes and is not sent is an error, unless it is local."""

import pytest
import torch

import moefed.torch
from plain_model import create_plain_model, run_training_step


def create_model(seed):
    model = create_plain_model(seed)
    model.encoder = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4))
    model.register_buffer("mask", torch.tensor([-torch.inf, torch.nan, 0]))
    model.register_buffer("permuted", torch.arange(4.0).view(2, 2))
    return model


def run_encoder(model):
    with torch.no_grad():
        model.encoder(torch.randn(8, 4))


CHANGES = {
    "encoder.1.running_mean": run_encoder,
    "encoder.0.weight": lambda model: model.encoder[0].weight.data.neg_(),
    "encoder.0.bias": lambda model: model.encoder[0].bias.data[3:].nextafter_(torch.ones(1)),
    "permuted": lambda model: model.permuted.copy_(model.permuted.flip(0)),
    "absent": lambda model: model.absent.add_(1),
}


def test_changed_tensor_is_refused_and_the_round_can_be_repeated(start_cluster):
    cluster, model = start_cluster(create_model(0), "--backbone=frozen"), create_model(1)
    model.register_buffer("absent", torch.zeros(2))
    model.register_buffer("cache", torch.zeros(2), persistent=False)
    description = moefed.torch.ModelDescription(transient_buffers=["cache"])
    with moefed.torch.Site(cluster.get_site_config(0), model, description=description) as site:
        for name, change_model in CHANGES.items():
            training_round = next(site.iterate_rounds())
            run_training_step(model, [0])
            change_model(model)
            with pytest.raises(moefed.ModelMismatchError, match=f"tensor {name} changed"):
                training_round.submit()
        model.absent.zero_()
        training_round = next(site.iterate_rounds())
        run_encoder(model.eval())
        model.cache += 1
        run_training_step(model.bfloat16(), [0])
        assert training_round.submit().status == "accepted"


def test_local_statistics_may_change(start_cluster, tmp_path):
    (tmp_path / "layout.toml").write_text("format = 1\n[[rule]]\npattern = 'encoder.1.running_*'\nrole = 'local'")
    cluster = start_cluster(model := create_model(0), "--backbone=frozen", f"--layout={tmp_path / 'layout.toml'}")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        run_encoder(model)
        run_training_step(model, [0])
        assert training_round.submit().status == "accepted"
