"""The worker of the private loop: its failures, the functions and models that it refuses, and its modes."""

import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pytest
import torch
from torch import nn

import moefed
import moefed.torch
from moefed.torch.loop.private import channel
from plain_model import TIMEOUT_SECONDS, WIDTH, export_tensors, wait_until
from private_sites import ClinicModel, compute_loss_metric, create_patients, remove_noise, take_step
from test_private_step import set_training_config


@pytest.fixture
def cluster(start_cluster):
    torch.manual_seed(0)
    return start_cluster(ClinicModel(), "--backbone=shared", '--training-config={"max_rate": 1}')


FAULTS = {
    "exit": partial(sys.exit, 0),
    "kill": partial(signal.raise_signal, signal.SIGKILL),
    "segmentation fault": partial(ctypes.string_at, 0),
    "hang": partial(time.sleep, 3600),
}


def compute_faulty_loss(model, records):
    return FAULTS[records]() if isinstance(records, str) else model.compute_loss(records)


class CountedPatients(dict):
    def __init__(self, patients):
        super().__init__(patients)
        self.read_count = 0

    def __getitem__(self, identifier):
        self.read_count += 1
        return super().__getitem__(identifier)


def test_patient_who_ends_or_hangs_the_worker_costs_only_that_patient(cluster, caplog):
    entries, versions = list(create_patients(60).items()), []
    faulty_entries = list(entries)
    for index, fault in zip((0, 20, 21, 63), FAULTS, strict=True):
        faulty_entries.insert(index, (fault, fault))
    for index, patients in enumerate(cohorts := [CountedPatients(entries), CountedPatients(faulty_entries)]):
        with moefed.torch.Site(remove_noise(cluster, index), ClinicModel, patient_timeout_seconds=10) as site:
            assert take_step(site, patients, compute_faulty_loss).status == "accepted"
        versions.append(export_tensors(cluster, cluster.close_round()))
        cluster.run_command("model", "revert", "--version=0")
    torch.testing.assert_close(versions[1], versions[0], rtol=0, atol=3e-4)
    assert (versions[0]["stem.weight"] - export_tensors(cluster, 0)["stem.weight"]).abs().max() > 0.01
    assert "4 patients add nothing" in caplog.text
    assert cohorts[1].read_count <= cohorts[0].read_count + len(entries) + 2 * len(FAULTS)


class Unrestorable(dict):
    def clear(self):
        raise RuntimeError("cannot be cleared")


def create_model_with_cache():
    (model := ClinicModel()).cache = Unrestorable()
    return model


def compute_disruptive_metric(model, kind):
    if kind == "unrestorable":
        model.cache["patient"] = 1
    time.sleep(3 * (kind == "slow"))
    return {"value": len(model.cache) + (kind != "ordinary")}


class SlowPatients(dict):
    def __getitem__(self, identifier):
        time.sleep(4 * (identifier == "after slow"))
        return super().__getitem__(identifier)


def test_late_or_unrestorable_pass_adds_nothing_whoever_follows(cluster, caplog):
    """The slow pass ends while the script loads the next patient, so the script's own wait never expires."""
    patients = SlowPatients({"unrestorable": "unrestorable", "slow": "slow", "after slow": "ordinary"})
    patients.update(dict.fromkeys(range(20), "ordinary"))
    with moefed.torch.Site(remove_noise(cluster), create_model_with_cache, patient_timeout_seconds=2.5) as site:
        means = next(site.iterate_rounds()).evaluate_patients(patients, compute_disruptive_metric, {"value": (-1, 1)})
    assert means["value"] == pytest.approx(0, abs=0.01) and "2 patients add nothing" in caplog.text


def test_worker_that_ended_between_calls_is_replaced(cluster):
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        training_round, patients = next(site.iterate_rounds()), create_patients(50)
        site._worker._process.kill()
        site._worker._process.join()
        means = training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 5)})
        site.copy_weights(model := ClinicModel())
    assert means["loss"] == pytest.approx(model.compute_loss(torch.cat(list(patients.values()))).item(), abs=0.01)


def test_copy_computes_what_the_evaluation_measures_with_masked_experts(start_cluster):
    torch.manual_seed(0)
    cluster = start_cluster(ClinicModel(), "--backbone=shared", "--reserve=2,3=site-001")
    records = torch.cat(list((patients := create_patients(50)).values()))
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        take_step(site, patients)
        site.load_latest(cluster.close_round())
        site.copy_weights(model := ClinicModel())
        means = site.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 5)})
    (unmasked_model := ClinicModel()).load_state_dict(model.state_dict())
    assert means["loss"] == pytest.approx(model.compute_loss(records).item(), abs=0.003)
    assert abs(means["loss"] - unmasked_model.compute_loss(records).item()) > 0.02


def compute_loss_without_model(records):
    raise NotImplementedError


def test_function_that_the_worker_cannot_call_is_refused_without_a_charge(cluster):
    def create_local_model():
        return ClinicModel()

    for create_model, expected in (
        (lambda: ClinicModel(), "create_model cannot be sent.*top level"),
        (create_local_model, "create_model cannot be sent.*top level"),
        (dict, "create_model returned dict"),
        (create_patients, r"create_model must accept the arguments \(\)"),
        (partial(ClinicModel, hidden_width=3), "shape"),
    ):
        with pytest.raises(moefed.InvalidInputError, match=expected):
            moefed.torch.Site(cluster.get_site_config(0), create_model)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        for compute_loss, expected in (
            (lambda model, records: model.compute_loss(records), "compute_loss cannot be sent.*top level"),
            (compute_loss_without_model, r"must accept the arguments \(model, records\)"),
        ):
            with pytest.raises(moefed.InvalidInputError, match=expected):
                take_step(site, {}, compute_loss)
        assert not (site.client.state_directory / "patient-budgets").exists()


PROGRAM = """
import sys
import moefed.torch
from private_sites import ClinicModel, create_patients, take_step

def create_model():
    return ClinicModel()

if {guard}:
    def compute_guarded_loss(model, records):
        return model.compute_loss(records)

    with moefed.torch.Site(sys.argv[1], create_model) as site:
        print(take_step(site, create_patients(3), {loss}).status)
"""
MAIN_GUARD = "__name__ == '__main__'"


@pytest.mark.parametrize(
    ("is_file", "guard", "loss", "expected"),
    [
        pytest.param(True, MAIN_GUARD, "ClinicModel.compute_loss", "accepted", id="script"),
        pytest.param(True, "True", "ClinicModel.compute_loss", "while it imported the main script", id="no-guard"),
        pytest.param(True, MAIN_GUARD, "compute_guarded_loss", "cannot import compute_loss", id="guarded-function"),
        pytest.param(False, MAIN_GUARD, "ClinicModel.compute_loss", "cannot import create_model", id="notebook"),
    ],
)
def test_script_trains_only_if_the_worker_can_import_it(cluster, tmp_path, is_file, guard, loss, expected):
    (path := tmp_path / "train.py").write_text(program := PROGRAM.format(guard=guard, loss=loss))
    command = [sys.executable, *([path] if is_file else ["-c", program]), cluster.get_site_config(0)]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=3 * TIMEOUT_SECONDS)
    last_line = (result.stderr if result.returncode else result.stdout).split("\nTraceback")[-1]
    assert expected in last_line and (expected == "accepted" or 'if __name__ == "__main__":' in last_line)
    assert any(cluster.directory.rglob("patient-budgets")) == (expected == "accepted")


def report_and_hang(model, path):
    path.write_text(str(os.getpid()))
    time.sleep(3600)


def train_hanging_site(kit, path):
    with moefed.torch.Site(kit, ClinicModel) as site:
        take_step(site, {0: path}, report_and_hang)


def test_worker_of_a_daemon_process_ends_when_that_is_killed(cluster, tmp_path):
    arguments = cluster.get_site_config(0), (path := tmp_path / "process-id")
    (
        process := multiprocessing.get_context("spawn").Process(target=train_hanging_site, args=arguments, daemon=True)
    ).start()
    wait_until(lambda: path.exists() and path.read_text())
    worker = psutil.Process(int(path.read_text()))
    process.kill()
    wait_until(lambda: not worker.is_running())


def test_private_calls_of_a_site_with_a_module_show_the_new_program(cluster):
    with moefed.torch.Site(cluster.get_site_config(0), model := ClinicModel()) as site:
        training_round = next(site.iterate_rounds())
        for call in training_round.train_patients, training_round.evaluate_patients, site.evaluate_patients:
            with pytest.raises(moefed.InvalidInputError, match=r"(?s)def create_model.*compute_loss\(model, records\)"):
                call(create_patients(3), model.compute_loss)


def create_model_with_tensor(kind):
    with torch.device("meta" if kind.startswith("empty") else "cpu"):
        model = ClinicModel()
        values = torch.rand(WIDTH) if kind.startswith("random") else torch.arange(1.0, WIDTH + 1)
        if kind.endswith("attribute"):
            model.scales = values
        else:
            model.register_buffer("scales", values.bool() if kind.endswith("mask") else values, persistent=False)
    return model.to_empty(device="cpu") if kind.startswith("empty") else model


@pytest.mark.parametrize("kind", ["empty buffer", "empty mask", "random buffer", "random attribute"])
def test_unpublished_tensor_without_fixed_values_is_refused(cluster, kind):
    with pytest.raises(moefed.ModelMismatchError, match="tensor scales is not in the cluster's model"):
        moefed.torch.Site(cluster.get_site_config(0), partial(create_model_with_tensor, kind))
    with moefed.torch.Site(cluster.get_site_config(0), partial(create_model_with_tensor, "fixed buffer")) as site:
        assert take_step(site, create_patients(3)).status == "accepted"


class RunningCenter(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("center", torch.zeros(WIDTH))

    def forward(self, tokens):
        if self.training:
            self.center.lerp_(tokens.mean(0).detach(), 0.1)
        return tokens - (tokens.mean(0) if self.training else self.center)


class RegularizedModel(ClinicModel):
    def __init__(self, dropout=0.0):
        super().__init__()
        self.norms, self.dropout = nn.Sequential(nn.BatchNorm1d(WIDTH), RunningCenter()), dropout

    def forward(self, tokens):
        return super().forward(nn.functional.dropout(self.norms(tokens), self.dropout, self.training))


def create_model_in_evaluation_mode():
    return RegularizedModel().eval()


def compute_training_loss(model, records):
    return model.train().compute_loss(records)


def compute_training_metric(model, records):
    return {"loss": compute_training_loss(model, records)}


def read_training_mode(model, records):
    assert model.training and model.experts.training
    return model.compute_loss(records)


@pytest.mark.parametrize("compute_metrics", [compute_loss_metric, compute_training_metric])
def test_evaluation_measures_what_the_export_computes(start_cluster, compute_metrics):
    torch.manual_seed(0)
    cluster = start_cluster(model := RegularizedModel(dropout=0.5), "--backbone=shared")
    patients = {name: 3 + 4 * records for name, records in create_patients(100).items()}
    with moefed.torch.Site(remove_noise(cluster), partial(RegularizedModel, dropout=0.5)) as site:
        take_step(site, patients)
        version = site.load_latest(cluster.close_round())
        means = site.evaluate_patients(patients, compute_metrics, {"loss": (0, 10)})
        assert take_step(site, patients, read_training_mode).status == "accepted"
    model.load_state_dict(export_tensors(cluster, version))
    expected, training_loss = (
        np.mean([model.train(mode).compute_loss(records).item() for records in patients.values()])
        for mode in (False, True)
    )
    assert means["loss"] == pytest.approx(expected, abs=0.003) and abs(training_loss - expected) > 0.03


def test_training_uses_the_published_statistics_in_either_mode(start_cluster):
    cluster, versions = start_cluster(RegularizedModel(), "--backbone=shared", '--training-config={"max_rate": 1}'), []
    patients = {name: 3 + 4 * records for name, records in create_patients(100).items()}
    scripts = (create_model_in_evaluation_mode, ClinicModel.compute_loss), (RegularizedModel, compute_training_loss)
    for index, (create_model, compute_loss) in enumerate(scripts):
        with moefed.torch.Site(remove_noise(cluster, index), create_model) as site:
            take_step(site, patients, compute_loss)
        versions.append(export_tensors(cluster, cluster.close_round()))
        cluster.run_command("model", "revert", "--version=0")
    torch.testing.assert_close(versions[1], versions[0], rtol=0, atol=3e-4)


def update_statistic(model, records):
    model.norms[1].center.add_(1)
    return model.compute_loss(records)


def test_discarded_update_of_a_published_buffer_is_logged(start_cluster, caplog):
    cluster = start_cluster(RegularizedModel(), "--backbone=shared")
    with moefed.torch.Site(cluster.get_site_config(0), RegularizedModel) as site:
        take_step(site, create_patients(3))
        assert "changed the buffer" not in caplog.text
        cluster.close_round()
        take_step(site, create_patients(3), update_statistic)
    assert "changed the buffer norms.1.center" in caplog.text


def compute_cox_loss(model, records):
    log_hazards = model(records).mean().reshape(1)
    return (log_hazards.logcumsumexp(0) - log_hazards).mean()


def compute_contrastive_loss(model, records):
    embedding = model(records).mean(0, keepdim=True)
    return nn.functional.cross_entropy(embedding @ embedding.T, torch.zeros(1, dtype=torch.long))


def compute_rounded_cox_loss(model, records):
    log_hazard = model(records).mean()
    return (log_hazard.exp() + 1e-7).log() - log_hazard


def test_wasted_budget_is_logged_and_does_not_show_to_the_cluster(start_cluster, monkeypatch, caplog):
    monkeypatch.setattr("moefed.torch.loop.private.charges.RoundCharges._wait_for_release", lambda _: None)
    cases = [
        (create_patients(5), ClinicModel.compute_loss, None),
        ({}, ClinicModel.compute_loss, "the cohort for compute_loss is empty"),
        (create_patients(5), compute_cox_loss, "5 of 5 patients have a zero gradient"),
        (create_patients(5), compute_contrastive_loss, "5 of 5 patients have a zero gradient"),
        (create_patients(5), compute_rounded_cox_loss, "5 of 5 patients have a zero gradient"),
    ]
    options, outcomes = ("--backbone=shared", "--privacy=differential"), set()
    cluster = start_cluster(ClinicModel(), *options, has_floors=True, site_count=len(cases))
    for index, (patients, compute_loss, expected) in enumerate(cases):
        caplog.clear()
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            receipt = take_step(site, patients, compute_loss)
        assert expected in caplog.text if expected else not any(text in caplog.text for *_, text in cases[1:])
        outcomes.add((receipt.status, receipt.max_epsilon))
    assert outcomes == {("accepted", receipt.max_epsilon)}


def test_misspelled_setting_is_refused_and_the_namespace_takes_effect(cluster):
    command = [cluster.binary, "settings", "set", f"--config={cluster.directory / 'admin.toml'}", "--training-config"]
    for config in '{"budget_shares": 0.05}', '{"private": {"share": 0.05}}':
        result = subprocess.run([*command, config], capture_output=True, text=True)
        assert result.returncode == 2 and "budget_share" in result.stderr
    epsilons = []
    for index, config in enumerate([{"budget_share": 0.05}, {"private": {"budget_share": 0.05}}]):
        set_training_config(cluster, **config)
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            epsilons.append(take_step(site, create_patients(3)).max_epsilon)
        cluster.close_round()
    assert epsilons[0] == epsilons[1] < 0.5


class ManualModel(ClinicModel):
    def forward(self, tokens):
        moefed.torch.record_routing(self.gate(self.stem(tokens)).topk(2).indices, is_training=self.training)
        return super().forward(tokens)


def test_model_may_record_its_own_routing(cluster):
    with moefed.torch.Site(remove_noise(cluster), ManualModel, routing="manual") as site:
        receipt = take_step(site, create_patients(60, token_count=4))
    assert sum(receipt.selection.tokens.values()) == pytest.approx(60 * 4 * 2, abs=3)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_message_has_a_view_without_the_rest_of_its_storage(dtype):
    cohort = torch.randn(1000, 256).to(dtype)
    encoded = channel.encode_value({"row": cohort[3], "column": cohort[:, 1]})
    assert not encoded.buffers and len(encoded.body) < cohort.nbytes / 50
    torch.testing.assert_close(encoded.decode(), {"row": cohort[3], "column": cohort[:, 1]}, rtol=0, atol=0)


def test_large_arrays_bypass_the_pipe():
    """Nothing reads during the send, which would block if 16 MB went through the pipe."""
    sender, receiver = multiprocessing.Pipe()
    arrays = [np.ones(70_001, np.uint8), np.arange(2**21), np.zeros(0)]
    channel.send_message(sender, arrays)
    for received, expected in zip(channel.receive_message(receiver), arrays, strict=True):
        assert np.array_equal(received, expected) and received.flags.aligned and received.flags.writeable
