"""The private loop on a GPU, where a kernel's assertion invalidates the worker's CUDA context."""

from functools import partial

import pytest
import torch
from torch import nn

import moefed.torch
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, remove_noise, take_step

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
CODE_COUNT = 20


class CodeModel(ClinicModel):
    def __init__(self, device="cpu"):
        super().__init__()
        self.codes = nn.Embedding(CODE_COUNT, WIDTH)
        self.register_buffer("scales", torch.linspace(1, 2, CODE_COUNT), persistent=False)
        self.to(device)


def compute_code_loss(model, records):
    with (device := model.scales.device):
        codes, rows, labels = (tensor.to(device) for tensor in records)
        return nn.functional.cross_entropy(model(model.codes(codes) * model.scales[rows, None]), labels)


def test_patient_who_triggers_a_device_side_assertion_costs_only_that_patient(start_cluster, caplog):
    torch.manual_seed(0)
    cluster = start_cluster(CodeModel(), "--backbone=shared", '--training-config={"max_rate": 1}')
    entries, versions = list(enumerate(torch.randint(4, (60, 3, 5)))), []
    faulty_entries = list(entries)
    for index, name in enumerate(["embedding", "subscript", "label"]):
        (records := torch.zeros(3, 5, dtype=torch.long))[index] = 1000
        faulty_entries.insert(20 * index, (name, records))
    for index, (device, patients) in enumerate([("cpu", entries), ("cuda", faulty_entries)]):
        with moefed.torch.Site(remove_noise(cluster, index), partial(CodeModel, device)) as site:
            assert take_step(site, dict(patients), compute_code_loss).status == "accepted"
        versions.append(export_tensors(cluster, cluster.close_round()))
        cluster.run_command("model", "revert", "--version=0")
    torch.testing.assert_close(versions[1], versions[0], rtol=0, atol=1e-3)
    assert (versions[0]["stem.weight"] - export_tensors(cluster, 0)["stem.weight"]).abs().max() > 0.005
    assert "3 patients add nothing" in caplog.text and "worker process exited" in caplog.text
