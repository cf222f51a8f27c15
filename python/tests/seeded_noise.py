"""Makes the tests of a module that imports `seed_noise` deterministic."""

import numpy as np
import pytest
import torch

from moefed.torch.loop.private.passes import PatientPasses


class SeededCharge:
    def __init__(self, charge, generator):
        self.charge, self.generator = charge, generator

    def __getattr__(self, name):
        return getattr(self.charge, name)

    def add_noise(self, total):
        scores = np.frombuffer(total.export_values(), np.int64) / 2**30
        _, deviation = self.charge.add_noise(total)
        values = deviation * (scores + self.draw_noise(len(scores)))
        return bytearray(values.astype(np.float32).tobytes()), deviation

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
