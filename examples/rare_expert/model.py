"""A mixture of 32 two-layer perceptrons behind a linear top-2 router. layout.toml gives its tensors their roles."""

import math
from typing import Literal

import torch
from torch import Tensor, nn

from .dataset import Samples

Router = Literal["renormalized", "softmax"]

EXPERT_COUNT = 32
INPUT_WIDTH, HIDDEN_WIDTH, CLASS_COUNT = 64, 16, 10


class Experts(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.up = nn.Parameter(torch.randn(EXPERT_COUNT, INPUT_WIDTH, HIDDEN_WIDTH) / math.sqrt(INPUT_WIDTH))
        self.up_bias = nn.Parameter(torch.zeros(EXPERT_COUNT, HIDDEN_WIDTH))
        self.down = nn.Parameter(torch.randn(EXPERT_COUNT, HIDDEN_WIDTH, CLASS_COUNT) / math.sqrt(HIDDEN_WIDTH))
        self.down_bias = nn.Parameter(torch.zeros(EXPERT_COUNT, CLASS_COUNT))

    def forward(self, inputs: Tensor, expert_indexes: Tensor, routing_weights: Tensor) -> Tensor:
        hidden = (inputs @ self.up + self.up_bias[:, None]).relu()
        outputs = hidden @ self.down + self.down_bias[:, None]
        return (outputs[expert_indexes, torch.arange(len(inputs))[:, None]] * routing_weights[..., None]).sum(1)


class Mixture(nn.Module):
    def __init__(self, router: Router) -> None:
        super().__init__()
        self.gate, self.experts, self._router = nn.Linear(INPUT_WIDTH, EXPERT_COUNT), Experts(), router
        nn.init.normal_(self.gate.weight, std=INPUT_WIDTH**-0.5)
        nn.init.zeros_(self.gate.bias)

    def forward(self, inputs: Tensor) -> Tensor:
        weights, indexes = self.gate(inputs).softmax(-1).topk(2)
        if self._router == "renormalized":
            weights = weights / weights.sum(-1, keepdim=True)
        outputs: Tensor = self.experts(inputs, indexes, weights)
        return outputs


def create_model(router: Router) -> nn.Module:
    return nn.Sequential(Mixture(router))


@torch.no_grad()
def measure_accuracy(model: nn.Module, samples: Samples) -> float:
    return float((model.eval()(torch.from_numpy(samples.inputs)).argmax(1).numpy() == samples.labels).mean())
