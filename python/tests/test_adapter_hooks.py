"""The records of a layer that an adapter wraps. No cluster is needed."""

import pytest
import torch

from observed_models import Network, create_layout, train_steps
from plain_model import create_plain_model
from test_adapters import add_adapters


@pytest.mark.parametrize("timing", ["added before", "added later", "merged later", "added and merged later"])
def test_hooks_follow_an_adapter_that_wraps_an_expert_or_a_shared_layer(observe_model, timing):
    model = Network(lambda model, it: model.head(model.route(it)))
    model.moe, model.head = create_plain_model(0), torch.nn.Linear(8, 8)
    model.moe.experts = torch.nn.ModuleList(torch.nn.Linear(8, 8) for _ in range(6))
    targets, is_added_later = (
        {"target_modules": r"head|.*experts\.\d"},
        timing in ("added later", "added and merged later"),
    )
    layout = create_layout(model)
    adapted = None if is_added_later else add_adapters(model, targets)
    counter = observe_model(model, 99, layout=layout)
    adapted = adapted or add_adapters(model, targets)
    if "merged" in timing:
        adapted.merge_and_unload().requires_grad_()
    assert train_steps(model, counter, lambda: (torch.randn(8, 8),)).items() >= {0: 21, 1: 1, "head": 22}.items()
