"""Replaces the worker's loop over patients by one batched pass in the site's process, for the models of tasks.py.

A linear layer that sees one row of each patient gives that patient's gradient norm in closed form. The sums are the
same, which `compares_sums` checks. The noise, the charges, the estimates, the update and the cluster are the product's.
"""

from contextlib import ExitStack
from functools import partial

import numpy as np
import torch
from torch import nn

from moefed.snapshot import decode_group
from moefed.torch.loop.private import site
from moefed.torch.loop.private.bounded_sum import BoundedSum
from moefed.torch.loop.private.clipping import ERROR_BUCKETS, MAX_EXPONENT, MIN_EXPONENT
from moefed.torch.loop.private.estimates import build_length_vector
from moefed.torch.loop.private.gradient_space import GradientSpace
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.scaling import build_head_vector
from moefed.torch.loop.private.worker_model import WorkerModel
from moefed.torch.loop.private.worker_passes import check_callback


class LocalWorker:
    def __init__(self, settings):
        self.model = WorkerModel(settings, False, None, None)
        self.summary = self.model.summary

    def call(self, function, *arguments):
        return None if function is check_callback else function(self.model, *arguments)

    def load_weights(self, weights):
        layout = self.model.binding.layout
        for key, source in weights.groups.items():
            group = layout.gate if key is None else layout.experts[key]
            source.read_words(words := np.empty(group.word_count, np.float32))
            self.model.binding.load_arrays(decode_group(group, words))

    def set_routing(self, routing):
        self.model.set_routing(routing)

    def stop(self):
        pass


def compute_vectors(model, measurement, inputs, targets, compute_losses):
    """Return each sum, in units of one patient's norm."""
    module, binding, calls = model.module, model.binding, {}
    with ExitStack() as stack:
        for layer in module.modules():
            if isinstance(layer, nn.Linear) and layer.weight.requires_grad:
                hook = layer.register_forward_hook(lambda layer, given, output: calls.update({layer: (*given, output)}))
                stack.enter_context(hook)
        outputs = module(inputs)
    owners = {layer: index for index, expert in enumerate(module.experts) for layer in expert.modules()}
    layers = [layer for layer in calls if layer not in owners or owners[layer] in measurement.experts]
    loss = compute_losses(outputs, targets).sum()
    errors, *layer_errors = torch.autograd.grad(loss, [outputs, *(calls[layer][1] for layer in layers)])
    heads = {binding.locations[head.head.weight_name].module: head for head in measurement.scaling.heads}
    squares, terms = torch.zeros(len(inputs), dtype=torch.float64), []
    for layer, error in zip(layers, layer_errors, strict=True):
        rows = module.experts[owners[layer]].rows if layer in owners else torch.arange(len(inputs))
        values = calls[layer][0].detach()
        if head := heads.get(layer):
            values, error = (
                head.scale * (values - torch.from_numpy(head.center)),
                error / measurement.scaling.body_scale,
            )
        squares.index_add_(
            0, rows, (values.square().sum(1) + (layer.bias is not None)) * error.double().square().sum(1)
        )
        terms.append((layer, rows, values, error))
    error_norms, gradients = errors.norm(dim=1), {}
    factors = (error_norms / measurement.clip_norm).clamp(max=1) / squares.sqrt().clamp(1e-30).float()
    for layer, rows, values, error in terms:
        error = error * factors[rows, None]
        gradients |= {layer.weight: error.T @ values, layer.bias: error.sum(0)}
    space = GradientSpace(binding, measurement.experts)
    gradient = np.zeros(space.length, np.float32)
    for offset, values in space.list_segments({(parameter, None): it for parameter, it in gradients.items()}):
        gradient[offset : offset + values.numel()] = values.ravel()
    buckets = error_norms.log2().clamp(MIN_EXPONENT, MAX_EXPONENT).round().long() - MIN_EXPONENT
    vectors = {
        "patients": np.array([len(inputs)]),
        "lengths": len(inputs) * build_length_vector(2),
        "routing": calls[module.gate][1].topk(2).indices.ravel().bincount(minlength=len(module.experts)).numpy()
        / 2**0.5,
        "errors": buckets.bincount(minlength=len(ERROR_BUCKETS)).numpy(),
        "gate.weight": nn.functional.normalize(inputs).sum(0).numpy(),
        "gradient": gradient,
        "fit": (errors * outputs.detach()).sum(1).sign().sum()[None].numpy(),
    }
    for head in measurement.heads:
        head_inputs = calls[binding.locations[head.weight_name].module][0].detach()
        vectors[head.statistic_name] = sum(map(build_head_vector, head_inputs[:, None]))
    return vectors


def sum_patients(passes, cost, measurement, specs):
    """Return the sums of the product's own measurement, which runs once for each patient."""
    sums = {name: BoundedSum(spec, torch.device("cpu")) for name, spec in specs.items()}
    callback = passes._callback.decode()
    with ExitStack() as stack:
        measure_patient = measurement.observe_model(model := passes.worker.model, stack)
        for records in passes.patients.values():
            for name, vector in measure_patient(partial(callback, model.module, records)).items():
                if name in sums:
                    sums[name].add_patient(cost, *(vector if isinstance(vector, tuple) else [vector]))
    return sums


def replace_passes(compute_losses, compares_sums):
    def compute_sums(passes, costs, measurement, specs, totals):
        [cost] = set(costs.values())
        vectors = compute_vectors(passes.worker.model, measurement, *passes.patients.batch, compute_losses)
        expected_sums = sum_patients(passes, cost, measurement, specs) if compares_sums else {}
        for name, spec in specs.items():
            values = vectors[name].astype(float) * 2**30 * (spec.cost_share * cost / 2**32) ** 0.5
            if compares_sums:
                error = expected_sums[name].values.numpy() - values
                print(f"{name}: relative difference {np.linalg.norm(error) / np.linalg.norm(values):.1e}")
            totals[name].add_values(values.astype(np.int64))

    site.Worker, PatientPasses._compute_sums = LocalWorker, compute_sums
