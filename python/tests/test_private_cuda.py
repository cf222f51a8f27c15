"""The private loop on a GPU, where a kernel's assertion invalidates the worker's CUDA context."""

from functools import partial

import pytest
import torch
from torch import nn

import moefed.torch
from plain_model import WIDTH, export_tensors
from private_sites import ClinicModel, remove_noise, take_step
from test_patient_gradient import enable_checkpoints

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


def create_mixtral(device="cpu", case="plain"):
    import transformers

    torch.manual_seed(0)
    sizes = {"hidden_size": 64, "intermediate_size": 128, "num_attention_heads": 2, "num_key_value_heads": 2}
    sizes |= {"vocab_size": 96, "num_hidden_layers": 2, "num_local_experts": 4}
    config = transformers.MixtralConfig(initializer_range=0.1, use_cache=False, attention_dropout=0.001, **sizes)
    model = transformers.MixtralForCausalLM(config).to(device, torch.bfloat16 if case == "bf16" else torch.float32)
    if case == "checkpoints":
        enable_checkpoints(model)
    elif case == "eager":
        model.set_experts_implementation("eager")
    elif case == "lora":
        import peft

        names = ["experts.gate_up_proj", "experts.down_proj"]
        return peft.get_peft_model(model, peft.LoraConfig(r=32, target_modules=[], target_parameters=names)).train()
    return model.train()


def compute_note_loss(model, records, case):
    fault, tokens = records[0], records[1].to(model.device)
    if fault == "allocation":
        torch.empty(2**50, device=model.device)
    elif fault == "write":
        model.model.layers[0].mlp.experts.down_proj.data.zero_()
    with torch.autocast(model.device.type, torch.bfloat16, enabled=case == "autocast"):
        loss = model(tokens + 1000 * (fault == "token"), labels=tokens + 1000 * (fault == "label")).loss
    return loss if fault is None else loss * torch.nan


def compute_note_metrics(model, records, case):
    return {"loss": compute_note_loss(model, records, case)}


@pytest.mark.parametrize("case", ["plain", "bf16", "autocast", "checkpoints", "eager", "lora", "faults"])
def test_mixtral_publishes_the_step_of_the_cpu(start_cluster, tmp_path, caplog, case):
    create_mixtral().save_pretrained(tmp_path / "model")
    cluster = start_cluster(tmp_path / "model", "--preset=mixtral", "--backbone=frozen")
    patients = {index: (None, tokens) for index, tokens in enumerate(torch.randint(96, (32, 2, 24)))}
    faults = {name: (name, patients[0][1]) for name in ("write", "token", "label", "allocation", "nan")}
    base, steps, losses = export_tensors(cluster, 0), [], []
    for index, (device, own_case) in enumerate([("cpu", "plain"), ("cuda", case)]):
        with moefed.torch.Site(remove_noise(cluster, index), partial(create_mixtral, device, own_case)) as site:
            training_round = next(site.iterate_rounds())
            compute_metrics = partial(compute_note_metrics, case=own_case)
            losses.append(training_round.evaluate_patients(patients, compute_metrics, {"loss": (0, 10)})["loss"])
            cohort = (faults if own_case == "faults" else {}) | patients
            training_round.train_patients(cohort, partial(compute_note_loss, case=own_case))
            assert training_round.submit().status == "accepted"
        version = export_tensors(cluster, cluster.close_round())
        steps.append(torch.cat([(version[name] - base[name]).ravel() for name in base if "experts" in name]))
        cluster.run_command("model", "revert", "--version=0")
    assert losses[1] == pytest.approx(losses[0], abs=0.05)
    assert torch.cosine_similarity(*steps, 0) > {"lora": 0.2, "bf16": 0.9, "autocast": 0.9}.get(case, 0.98)
    assert ("add nothing" in caplog.text) == (case == "faults") and "the host adds it" not in caplog.text
