"""The PyTorch module for a `Cluster` with `expert_count=2` and `expert_bytes=1024`."""

import torch


class Expert(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.w = torch.nn.Parameter(torch.zeros(16, 16))

    def forward(self, rows):
        return rows @ self.w


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.gate, self.experts = torch.nn.Linear(16, 2, bias=False), torch.nn.ModuleList([Expert(), Expert()])

    def forward(self, rows):
        weights = self.gate(rows).softmax(-1)
        return sum(expert(rows) * weights[:, index, None] for index, expert in enumerate(self.experts))
