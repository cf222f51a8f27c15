"""One patient's out-of-range label or index must not invalidate the CUDA context for the other patients."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress

import pytest
import torch
from torch.nn import functional

from moefed.torch.loop.private.bounds_checks import enable_bounds_checks
from moefed.torch.loop.private.isolation import isolate_patients

REQUIRES_CUDA = pytest.mark.skipif(not torch.cuda.is_available(), reason="requires a CUDA device")
DEVICES = ["cpu", pytest.param("cuda", marks=REQUIRES_CUDA)]
CLASS_COUNT = 4
OPERATIONS = {
    "cross_entropy": lambda scores, labels: functional.cross_entropy(scores, labels, label_smoothing=0.1),
    "unbatched": lambda scores, labels: functional.cross_entropy(scores[1], labels[1]),
    "segmentation": lambda scores, labels: functional.cross_entropy(scores[..., None, None], labels[:, None, None]),
    "embedding": lambda scores, labels: functional.embedding(labels, scores.T),
    "gather": lambda scores, labels: scores.gather(-1, labels[:, None]),
    "scatter": lambda scores, labels: scores * torch.zeros_like(scores).scatter_(1, labels[:, None], 1),
    "binary": lambda scores, labels: functional.binary_cross_entropy(scores[:, 0].sigmoid(), labels / 3),
}
CUDA_OPERATIONS = OPERATIONS | {
    "one_hot": lambda scores, labels: scores * functional.one_hot(labels, CLASS_COUNT),
    "subscript": lambda scores, labels: scores[:, labels],
    "compiled": lambda scores, labels: torch.compile(OPERATIONS["cross_entropy"])(scores, labels),
}


def compute_gradient(operation, device, label):
    scores = torch.linspace(-1, 1, 2 * CLASS_COUNT, device=device).reshape(2, -1).requires_grad_()
    return torch.autograd.grad(operation(scores, torch.tensor([0, label], device=device)).sum(), scores)[0].cpu()


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("name", OPERATIONS)
def test_only_out_of_range_values_are_rejected(name, device):
    expected = compute_gradient(operation := OPERATIONS[name], device, CLASS_COUNT - 1)
    with enable_bounds_checks(device.upper()):
        for label in -1, CLASS_COUNT:
            with pytest.raises((IndexError, ValueError), match="outside the range 0 to"):
                compute_gradient(operation, device, label)
        for function in operation, torch.compile(operation, fullgraph=True, backend="aot_eager"):
            torch.testing.assert_close(compute_gradient(function, device, CLASS_COUNT - 1), expected)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("operation", [functional.cross_entropy, torch.vmap(functional.cross_entropy)])
def test_ignore_index_is_accepted(operation, device):
    expected = compute_gradient(operation, device, -100)
    with enable_bounds_checks(device.upper()):
        torch.testing.assert_close(compute_gradient(operation, device, -100), expected, equal_nan=True)


def run_pass_after_invalid_label(names):
    for name in names:
        with isolate_patients(torch.nn.Linear(1, 1, device="cuda"), None) as isolation:
            isolation.begin_patient(b"invalid")
            with suppress(Exception):
                compute_gradient(CUDA_OPERATIONS[name], "cuda", CLASS_COUNT)
            isolation.begin_patient(b"valid")
            compute_gradient(CUDA_OPERATIONS[name], "cuda", 0)


UNCHECKED = pytest.mark.xfail(raises=AssertionError, strict=True, reason="R9b: this kernel has no bounds check")


@REQUIRES_CUDA
@pytest.mark.parametrize(
    "names", [[*OPERATIONS, "one_hot"], *(pytest.param([it], marks=UNCHECKED) for it in ("subscript", "compiled"))]
)
def test_invalid_label_does_not_fail_the_next_patient(names):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        future = executor.submit(run_pass_after_invalid_label, names)
        assert "device-side assert" not in str(future.exception())
        future.result()
