"""Makes the tests of a module that imports `seed_noise` deterministic."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from moefed.torch.loop.private.passes import PatientPasses


class SeededCharge:
    def __init__(self, charge, generator):
        self.charge, self.generator = charge, generator

    def __getattr__(self, name):
        return getattr(self.charge, name)

    def start_sum(self, length, cost_share):
        total, chunks = self.charge.start_sum(length, cost_share), []

        def finish():
            total.add_values(sums := np.concatenate(chunks))
            deviation = total.finish()[1]
            return bytearray((deviation * (sums / 2**30 + self.draw_noise(length))).astype(np.float32)), deviation

        return SimpleNamespace(add_values=lambda values: chunks.append(values.copy()), finish=finish)

    def draw_noise(self, length):
        return self.generator.normal(size=length)


@pytest.fixture(autouse=True)
def seed_noise(monkeypatch):
    """Replace the secure noise by seeded noise of the same deviation."""
    generator, compute_noisy_sums = np.random.default_rng(0), PatientPasses.compute_noisy_sums
    torch.manual_seed(0)

    monkeypatch.setattr(
        PatientPasses,
        "compute_noisy_sums",
        lambda passes, charge, *arguments: compute_noisy_sums(passes, SeededCharge(charge, generator), *arguments),
    )
