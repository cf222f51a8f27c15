"""The statistic from which the cluster reserves experts."""

import pytest
import torch
from torch import nn
from torch.nn import functional

from moefed.torch.loop.fit import ErrorCounter

LOGITS = 4 * torch.eye(4) - 1
LABELS = torch.tensor([0, 1, 2, 0])
"""The last prediction is wrong."""


@pytest.mark.parametrize(
    ("convert_logits", "compute_loss"),
    [
        (torch.clone, lambda output: functional.cross_entropy(output, LABELS)),
        (torch.clone, lambda output: 65536 * functional.cross_entropy(output, LABELS, torch.tensor([9.0, 1, 1, 1]))),
        (lambda logits: logits.log_softmax(1), lambda output: functional.nll_loss(output, LABELS)),
        (lambda logits: logits.softmax(1), lambda output: functional.nll_loss(output.log(), LABELS)),
        (
            lambda logits: logits[:, :1].sigmoid().squeeze(1),
            lambda output: functional.binary_cross_entropy(output, (LABELS == 0).float()),
        ),
        (
            lambda logits: logits.repeat(2, 1, 1),
            lambda output: functional.cross_entropy(output.flatten(0, 1), functional.pad(LABELS, (0, 4), value=-100)),
        ),
    ],
    ids=["logits", "weighted_and_scaled", "log_probabilities", "probabilities", "binary", "padded_tokens"],
)
def test_one_wrong_prediction_of_four_is_a_quarter(convert_logits, compute_loss):
    model, counter = nn.Identity(), ErrorCounter()
    model.register_forward_hook(counter.observe_outputs)
    compute_loss(model(convert_logits(LOGITS.clone().requires_grad_()))).backward()
    assert [counter.take_error_share(), counter.take_error_share()] == [0.25, None]


def test_loss_that_precedes_a_conversion_of_the_logits_is_observed():
    """accelerate converts a half-precision model's outputs after the model has computed its loss."""
    model, counter, logits = nn.Identity(), ErrorCounter(), LOGITS.clone().requires_grad_().bfloat16() * 1
    model.register_forward_hook(counter.observe_outputs)
    model({"loss": functional.cross_entropy(logits, LABELS), "logits": logits.float()})["loss"].backward()
    assert counter.take_error_share() == 0.25
