"""An open `Site` breaks ordinary operations on a module that neither the model nor a callback uses.

The module is a local baseline. The control creates it after the `Site` has searched for external modules.
"""

import copy
import io

import torch
from harness import ClinicModel, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


class Baseline(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear, self.scale = torch.nn.Linear(8, 1), 1.0

    def forward(self, features):
        return self.linear(features) * self.scale


def check_shallow_copy(module):
    copied_module = copy.copy(module)
    copied_module.scale = 0.0
    assert not copied_module(torch.ones(4, 8)).any(), "the copy ran with the original's scale, expected its own"


def check_checkpoint(module):
    torch.save(module, file := io.BytesIO())
    with torch.serialization.safe_globals([Baseline, torch.nn.Linear]):
        torch.load(io.BytesIO(file.getvalue()))


def check_cloudpickle(module):
    try:
        import cloudpickle
    except ImportError:
        return
    cloudpickle.dumps(module)


def check_per_sample_gradients(module):
    def compute_loss(parameters, features):
        return torch.func.functional_call(module, parameters, (features,)).sum()

    parameters = {name: parameter.detach() for name, parameter in module.named_parameters()}
    torch.func.vmap(torch.func.grad(compute_loss), in_dims=(None, 0))(parameters, torch.ones(4, 8))


is_control, model, violations = parse_control_flag(__doc__), ClinicModel(), []
checks = check_shallow_copy, check_checkpoint, check_cloudpickle, check_per_sample_gradients
baselines = [] if is_control else [Baseline() for _ in checks]
with start_cluster(model) as cluster, moefed.torch.Site(cluster.get_site_config(0), model):
    for check, baseline in zip(checks, baselines or [Baseline() for _ in checks], strict=True):
        try:
            check(baseline)
        except Exception as error:
            violations.append(f"{check.__name__}: {type(error).__name__}: {str(error)[:80]}")
exit_with_violations(violations)
