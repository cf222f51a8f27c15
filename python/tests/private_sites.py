"""A model that routes by itself, synthetic patients, and a plain reference for a private step."""

import torch
from torch import nn

from plain_model import WIDTH


class ClinicModel(nn.Module):
    def __init__(self, width=WIDTH, hidden_width=16):
        super().__init__()
        self.stem, self.gate = nn.Linear(width, width, bias=False), nn.Linear(width, 4, bias=False)
        self.experts = nn.ModuleList(
            nn.Sequential(nn.Linear(width, hidden_width), nn.ReLU(), nn.Linear(hidden_width, 4)) for _ in range(4)
        )

    def forward(self, tokens, capacity=None):
        tokens, outputs = self.stem(tokens), torch.zeros(len(tokens), 4)
        scores, choices = self.gate(tokens).topk(2)
        for expert in choices.unique().tolist():
            rows, ranks = (indexes[:capacity] for indexes in torch.where(choices == expert))
            outputs = outputs.index_add(
                0, rows, self.experts[expert](tokens[rows]) * scores.softmax(1)[rows, ranks, None]
            )
        return outputs

    def compute_loss(self, records):
        return (self(records) - 1).square().mean()


def create_patients(count, token_count=4):
    records = torch.randn(count, token_count, WIDTH, generator=torch.Generator().manual_seed(3))
    return {f"patient-{index}": tokens for index, tokens in enumerate(records)}


def remove_noise(cluster, site_index=0):
    """Return the site's kit, with a budget at which the noise is 0.0007 of a patient's norm."""
    with cluster.get_site_config(site_index).open("a") as kit:
        kit.write("epsilon = 1e8\n")
    return cluster.get_site_config(site_index)


def take_step(site, patients, compute_loss=ClinicModel.compute_loss):
    training_round = next(site.iterate_rounds())
    training_round.train_patients(patients, compute_loss)
    return training_round.submit()


def read_expert_weights(worker_model):
    return [expert[0].weight.detach() for expert in worker_model.module.experts]


def copy_metrics(model, metrics):
    """A `compute_metrics` for patients whose records are their metrics."""
    return metrics


def name_metric(model, value, name="error"):
    return {name: value}


def compute_loss_metric(model, records):
    return {"loss": model.compute_loss(records)}


def scale_loss(model, records, factor):
    return factor * model.compute_loss(records)


def compute_expected_deltas(model, patients):
    """Return a first step without noise at a rate of 1. Nesterov momentum makes it 1.6 gradients long."""
    parameters, outputs, directions, error_norms = dict(model.named_parameters()), [], [], []
    for records in patients.values():
        with model.register_forward_hook(lambda _module, _inputs, output: outputs.append(output)):
            loss = model.compute_loss(records)
        error, *gradients = torch.autograd.grad(loss, [outputs.pop(), *parameters.values()], materialize_grads=True)
        norm = torch.cat([gradient.flatten() for gradient in gradients]).norm()
        directions.append({name: gradient / norm for name, gradient in zip(parameters, gradients, strict=True)})
        error_norms.append(error.norm())
    rounded_norms, clip_norm = 2 ** (error_norms := torch.stack(error_norms)).log2().round(), 2**-30
    while rounded_norms.clamp(max=clip_norm).sum() < 0.9 * rounded_norms.sum():
        clip_norm *= 2**0.125
    weights = -1.6 * (error_norms / clip_norm).clamp(max=1) / len(patients)
    return {
        name: sum(weight * row[name] for weight, row in zip(weights, directions, strict=True)) for name in parameters
    }
