"""The bound on one patient's contribution, on every device, against exact arithmetic."""

import math
from fractions import Fraction

import numpy as np
import pytest
import torch

from moefed.torch.loop.private import bounded_sum
from moefed.torch.loop.private.bounded_sum import BoundedSum, SumSpec
from moefed.torch.loop.private.object_state import compute_fingerprint

pytestmark = pytest.mark.parametrize("device", [*map(torch.device, ["cpu", "cuda"][: 1 + torch.cuda.is_available()])])
DTYPES = torch.float32, torch.bfloat16, torch.float16, torch.float64


def draw_values(generator, length):
    """Return arbitrary bit patterns, one repeated pattern, or normal values of any scale."""
    dtype = DTYPES[generator.integers(len(DTYPES))]
    patterns = torch.frombuffer(bytearray(generator.bytes(length * dtype.itemsize)), dtype=dtype)
    normal_values = torch.from_numpy(generator.normal(0, 10 ** generator.uniform(-45, 39), length)).to(dtype)
    return [patterns, patterns[:1].expand(length), normal_values][generator.integers(3)]


def test_no_vector_moves_the_sum_beyond_the_bound(device, monkeypatch):
    generator, checked_count = np.random.default_rng(0), 0
    monkeypatch.setattr(bounded_sum, "get_chunk_length", lambda _: 128)
    for _ in range(9000):
        values = draw_values(generator, length := int(generator.integers(1, 400)))
        cost = 1 + (int(generator.integers(2**63)) >> int(generator.integers(3, 63)))
        weight = generator.choice([1, 0.5, -2, math.nan, math.inf, np.frombuffer(generator.bytes(8))[0]]).item()
        total, halves = BoundedSum(SumSpec(length, 1, 1e-30), device), values.to(device).tensor_split([length // 2])
        total.add_patient(cost, zip([0, length // 2], halves, strict=True), weight)
        squared_norm, squared_bound = sum(value**2 for value in total.values.tolist()), cost << 28
        assert squared_norm <= squared_bound
        if not values.isfinite().all() or not weight > 0:
            assert squared_norm == 0
        elif 1e-30 < values.double().abs().max() < 1e150:
            assert math.sqrt(squared_norm / squared_bound) == pytest.approx(min(weight, 1), abs=0.005)
            checked_count += 1
    assert checked_count > 2000


def test_sum_equals_a_plain_reference_despite_gaps_chunks_and_failed_patients(device, monkeypatch):
    monkeypatch.setattr(bounded_sum, "get_chunk_length", lambda _: 16)
    generator, cost = torch.Generator().manual_seed(0), 10**8
    total, expected = BoundedSum(SumSpec(100, 0.25, 3), device), [0] * 100
    for index in range(30):
        shapes = {0: (2, 3), 6: (), 7: (5, 9), 60: (0,), 60 + index: (10,)}
        segments = {offset: torch.randn(shape, generator=generator) * index / 20 for offset, shape in shapes.items()}
        segments[7] = segments[7].T
        if index % 10 == 5:
            segments[6].fill_([math.nan, math.inf, -math.inf][index // 10])
        else:
            vector = {
                start + i: Fraction(it) for start in segments for i, it in enumerate(segments[start].ravel().tolist())
            }
            norm = max(3, math.sqrt(sum(value**2 for value in vector.values())))
            for position, value in vector.items():
                expected[position] += round(value * Fraction(0.7 * (0.5 * cost**0.5 * 2**14 * (1 - 1e-6) - 5) / norm))
        total.add_patient(cost, [(offset, values.to(device)) for offset, values in segments.items()], 0.7)
    assert total.values.tolist() == expected


def test_overlapping_segments_are_refused(device):
    with pytest.raises(AssertionError, match="overlap"):
        BoundedSum(SumSpec(4, 1), device).add_patient(1, [(0, torch.ones(3)), (2, torch.ones(2))])


@pytest.mark.parametrize(("dtype", "length"), [(torch.float32, 2**17 + 5), (torch.bfloat16, 2**17 + 1)])
def test_fingerprint_detects_changes_that_keep_the_sum(device, dtype, length):
    values = torch.linspace(1, 2, length, device=device).to(dtype)
    fingerprint = compute_fingerprint(values)
    assert compute_fingerprint(values.clone()).equal(fingerprint)
    swapped, negated, last_changed = values.clone(), values.clone(), values.clone()
    swapped[[1, 9001]], negated[[1, 3]], last_changed[-1] = values[[9001, 1]], -values[[1, 3]], 0
    assert not any(compute_fingerprint(it).equal(fingerprint) for it in (swapped, negated, last_changed))
