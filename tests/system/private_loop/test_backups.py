"""The private loop across a study's final backup, and across the restore of a damaged backup."""

import pytest
import torch

import moefed.torch
from system.harness import ApiCluster
from system.own_loop.torch_model import Model

BOUNDS = {"loss": (0, 5)}


def compute_loss(model, records):
    return (model(records) - 1).square().mean()


def compute_metrics(model, records):
    return {"loss": compute_loss(model, records)}


@pytest.fixture
def patients():
    return {index: torch.randn(2, 16) for index in range(100)}


def start_cluster(round_duration):
    """Returns the cluster and its two `differential` kits."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": round_duration})
    kits = [cluster.get_kit(name) for name in ("s0", "s1")]
    for kit in kits:
        kit.write_text(kit.read_text().replace('"public"', '"differential"'))
    return cluster, kits


def open_site(kit):
    return moefed.torch.Site(kit, Model, timeout_seconds=20)


def evaluate_latest_version(kit, patients):
    with open_site(kit) as site:
        site.load_latest()
        return site.evaluate_patients(patients, compute_metrics, BOUNDS)


def train_without_submit(kit, patients):
    with open_site(kit) as site:
        for training_round in site.iterate_rounds():
            training_round.train_patients(patients, compute_loss)
            break


def test_next_study_knows_every_witnessed_charge(patients):
    """Nothing is charged after the final backup, and the next study refuses a record of budgets from before it."""
    cluster, (_, kit) = start_cluster("4s")
    assert evaluate_latest_version(kit, patients)
    [budget_path] = cluster.directory.glob("sites/**/patient-budgets")
    old_budgets = budget_path.read_bytes()
    cluster.publish_round([0, 1])
    cluster.request_json("study", "finish")
    assert evaluate_latest_version(kit, patients)
    cluster.request_json("backup", "create", "backups/final")
    witnessed = cluster.get_status()["site_privacy"]["s1"]
    assert evaluate_latest_version(kit, {index + 100: records for index, records in patients.items()}) is None
    assert cluster.get_status()["site_privacy"]["s1"] == witnessed

    cluster.wipe_nodes()
    cluster.request_json("study", "start", "--after", "backups/final", "--model", "model.safetensors")
    assert cluster.get_status()["site_privacy"]["s1"] == witnessed
    budget_path.write_bytes(old_budgets)
    with pytest.raises(moefed.MoefedError, match="patient-budgets"):
        evaluate_latest_version(kit, patients)


def test_private_loop_ends_if_the_final_backup_precedes_its_submit(patients):
    """`study finish` and `backup create` run between `train_patients` and `submit`."""
    cluster, kits = start_cluster("8s")
    train_without_submit(kits[0], patients)
    for kit, is_restart in [(kits[1], False), (kits[1], True), (kits[0], True)]:
        with open_site(kit) as site:
            for training_round in site.iterate_rounds():
                assert not is_restart
                training_round.train_patients(patients, compute_loss)
                cluster.request_json("study", "finish")
                cluster.request_json("backup", "create", "backups/final")
                assert training_round.submit().reason == "study_finished"
            assert site.evaluate_patients(patients, compute_metrics, BOUNDS) is None
    for kit in kits:
        assert "study_finished" in cluster.run_command("site", "receipts", "--config", kit).text


def test_site_trains_although_the_receipts_of_its_base_are_lost(patients):
    cluster, kits = start_cluster("4s")
    assert evaluate_latest_version(kits[0], patients)
    train_without_submit(kits[1], patients)
    cluster.request_json("backup", "create", "backup")
    (cluster.directory / "backup/archive").write_bytes(b"")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    for kit in 2 * kits:
        with open_site(kit) as site:
            assert next(iter(site.iterate_rounds())).base_version > 0
