"""The procedure of docs/study.md that finishes a study and starts the next one on the same nodes and kits."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_model

import moefed
import moefed.torch
from private_sites import name_metric


class DenseMixture(torch.nn.Module):
    def __init__(self, expert_count, width):
        super().__init__()
        self.gate = torch.nn.Linear(width, expert_count)
        self.experts = torch.nn.ModuleList(torch.nn.Linear(width, width) for _ in range(expert_count))

    def forward(self, rows):
        weights = self.gate(rows).softmax(-1)
        return sum(weights[:, index, None] * expert(rows) for index, expert in enumerate(self.experts))


def train_round(model, training_round):
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    optimizer.zero_grad()
    model(torch.randn(20, model.gate.in_features)).square().mean().backward()
    optimizer.step()
    return training_round.submit()


def join_round(cluster, site_index, model):
    with moefed.torch.Site(cluster.get_site_config(site_index), model) as site:
        return train_round(model, next(site.iterate_rounds()))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(DenseMixture(4, 8), site_count=4)


@pytest.fixture
def empty_nodes(cluster):
    """Return a function that restarts every node with an empty data directory."""
    with ExitStack() as processes:

        def restart_nodes():
            cluster.stop()
            processes.close()
            for directory in (cluster.directory / "nodes").iterdir():
                shutil.rmtree(directory / "data")
                command = [cluster.binary, "node", f"--config={directory / 'node.toml'}"]
                processes.callback(processes.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)

        yield restart_nodes


def test_finish_publishes_the_open_round_and_ends_a_waiting_call(cluster):
    assert join_round(cluster, 0, DenseMixture(4, 8)).round == 1
    with ThreadPoolExecutor() as executor, moefed.Site(cluster.get_site_config(1)) as site:
        waiting_sync = executor.submit(site.sync, min_version=2)
        assert cluster.run_command("study", "finish") == {"version": 1}
        with pytest.raises(moefed.StudyFinishedError, match="version 1"):
            waiting_sync.result(timeout=60)
        deltas = {name: np.full_like(array, 0.001) for name, array in site.sync().read_weights([0]).items()}
        assert site.submit(1, deltas, {0: 10}).reason == "study_finished"
        assert site.get_round().final_version == cluster.run_command("status")["final_version"] == 1
        assert site.report_metrics({"loss": 1.0}, version=1, record_count=100) == "accepted"
        cluster.run_command("round", "resume")
        assert site.submit(1, deltas, {0: 11}).status == "accepted"


def test_next_study_has_another_model_and_keeps_the_kits_through_a_restore(cluster, empty_nodes, tmp_path):
    def start_study(backup_name):
        model_option = f"--model={tmp_path / 'next.safetensors'}"
        return cluster.run_command("study", "start", f"--after={tmp_path / backup_name}", model_option)

    next_model = DenseMixture(2, 12)
    save_model(next_model, tmp_path / "next.safetensors")
    first_receipts = [join_round(cluster, index, DenseMixture(4, 8)) for index in range(3)]
    cluster.run_command("backup", "create", tmp_path / "unfinished")
    cluster.run_command("study", "finish")
    cluster.run_command("backup", "create", tmp_path / "before-revocation")
    cluster.run_command("account", "revoke", "site-003")
    cluster.run_command("backup", "create", tmp_path / "last")
    with pytest.raises(moefed.MoefedError, match="already exists"):
        start_study("last")
    with moefed.Site(cluster.get_site_config(1)) as earlier_site:
        empty_nodes()
        with pytest.raises(moefed.MoefedError, match="was not finished"):
            start_study("unfinished")
        started_at_ms = time.time_ns() // 10**6
        first_version = start_study("before-revocation")["version"]
        assert started_at_ms <= first_version <= time.time_ns() // 10**6
        with pytest.raises(moefed.StudyFinishedError, match="another study"):
            earlier_site.sync()

    cluster.export_model(first_version, tmp_path / "export.safetensors")
    torch.testing.assert_close(load_file(tmp_path / "export.safetensors"), dict(next_model.state_dict()))
    assert join_round(cluster, 0, next_model).round == cluster.close_round() == first_version + 1
    assert cluster.run_command("audit", "--version", first_version + 1)["matches"]
    with moefed.Site(cluster.get_site_config(1)) as site:
        weights = site.sync().read_weights([0])
        np.testing.assert_allclose(weights["experts.0.bias"], next_model.experts[0].bias.detach(), atol=1e-6)
        assert [(it.submission_id, it.round) for it in site.list_receipts()] == [(first_receipts[1].submission_id, 1)]
        with pytest.raises(moefed.InvalidInputError, match="earlier study"):
            site.submit(0, weights, {0: 1})
    with pytest.raises(moefed.AuthenticationError), moefed.Site(cluster.get_site_config(3)) as site:
        site.sync()

    cluster.run_command("backup", "create", tmp_path / "second")
    empty_nodes()
    restored_version = cluster.run_command("backup", "restore", tmp_path / "second")["version"]
    cluster.run_command("backup", "confirm")
    for site_index in (0, 2):
        assert join_round(cluster, site_index, DenseMixture(2, 12)).round == restored_version + 1


def test_backup_of_a_finished_study_ends_reports_and_charges(cluster, tmp_path):
    kit_path = cluster.get_site_config(1)
    kit_path.write_text(kit_path.read_text().split("[privacy]")[0])
    for command in ("settings set --round-duration=2s", "round pause", "round resume"):
        cluster.run_command(*command.split())
    cluster.run_command("study", "finish")
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert site.report_metrics({"loss": 1.0}, version=0, record_count=100) == "accepted"
        cluster.run_command("backup", "create", tmp_path / "last")
        assert site.report_metrics({"accuracy": 0.5}, version=0, record_count=100) == "refused"
    with moefed.torch.Site(kit_path, partial(DenseMixture, 4, 8)) as site:
        site.load_latest()
        assert site.evaluate_patients(dict.fromkeys(range(100), 1.0), name_metric, {"error": (0, 5)}) is None


def start_next_study(cluster, empty_nodes, directory):
    save_model(DenseMixture(2, 12), directory / "next.safetensors")
    cluster.run_command("study", "finish")
    cluster.run_command("backup", "create", directory / "last")
    empty_nodes()
    cluster.run_command("study", "start", f"--after={directory / 'last'}", f"--model={directory / 'next.safetensors'}")


def test_site_within_a_round_gets_a_refusal_and_discards_its_model_without_another_request(
    cluster, empty_nodes, tmp_path
):
    kit_path = cluster.get_site_config(0)
    with moefed.Site(kit_path) as site:
        weights = site.sync().read_weights([0])
        start_next_study(cluster, empty_nodes, tmp_path)
        with pytest.raises(moefed.StudyFinishedError):
            site.sync()
        assert site.submit(0, weights, {0: 1}).reason == "study_finished"
    empty_nodes()
    with moefed.Site(kit_path) as site:
        assert [receipt.reason for receipt in site.list_receipts()] == ["study_finished"]
        assert list(site.state_directory.glob("**/cache-1/*")) == []


def test_state_directory_that_names_no_study_keeps_its_spool_and_cache(cluster, empty_nodes, tmp_path):
    start_next_study(cluster, empty_nodes, tmp_path)
    with moefed.Site(cluster.get_site_config(0)) as site:
        snapshot = site.sync()
        site.submit(snapshot.version, snapshot.read_weights([0]), {0: 1})
    for name in ("position", "origin", "cluster"):
        (site.state_directory / name).unlink()
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert (site.sync().downloaded_bytes, len(list(site.state_directory.glob("spool/*")))) == (0, 2)


def test_study_that_release_0_3_0_joined_keeps_its_spool_and_cache(cluster, empty_nodes, tmp_path):
    kit_path = cluster.get_site_config(0)
    with moefed.Site(kit_path) as site:
        site.sync()
    stale_origin = (site.state_directory / "origin").read_bytes()
    shutil.rmtree(site.state_directory)
    start_next_study(cluster, empty_nodes, tmp_path)
    with moefed.Site(kit_path) as site:
        snapshot = site.sync()
        arguments = snapshot.version, snapshot.read_weights([0]), {0: 1}
        expected_id = site.submit(*arguments).submission_id
    # That release writes the study's first version to `study`, and leaves the `origin` of release 0.3.1.
    shutil.copy(site.state_directory / "high-water-mark", site.state_directory / "study")
    (site.state_directory / "origin").write_bytes(stale_origin)
    (site.state_directory / "position").unlink()
    with moefed.Site(kit_path) as site:
        assert (site.sync().downloaded_bytes, len(list(site.state_directory.glob("spool/*")))) == (0, 2)
        receipt = site.submit(*arguments)
        assert (receipt.status, receipt.submission_id) == ("accepted", expected_id)
