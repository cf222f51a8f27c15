"""The model and the synthetic patients of the recorded sites."""

import torch

EXPERT_COUNT, WIDTH = 2, 8


class Model(torch.nn.Module):
    """Routes every row to both experts."""

    def __init__(self):
        super().__init__()
        self.gate = torch.nn.Linear(WIDTH, EXPERT_COUNT, bias=False)
        self.experts = torch.nn.ModuleList(torch.nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))

    def forward(self, rows):
        weights = self.gate(rows).softmax(-1)
        return sum(weights[:, [index]] * expert(rows) for index, expert in enumerate(self.experts))


def create_patients(indexes):
    return {f"patient-{i}": torch.randn(1, WIDTH, generator=torch.Generator().manual_seed(i)) for i in indexes}


def compute_loss(model, rows):
    return (model(rows) - 1).square().mean()


def train_own_round(site, model, patient_indexes):
    """Takes one step in a site's own loop, and returns the receipt."""
    patients = create_patients(patient_indexes)
    training_round = next(iter(site.iterate_rounds()))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    training_round.add_records(list(patients))
    compute_loss(model, torch.cat(list(patients.values()))).backward()
    optimizer.step()
    return training_round.submit()
