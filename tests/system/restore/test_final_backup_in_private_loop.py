"""Final backup in private loop."""

import subprocess

import torch

import moefed.torch
from system.harness import ApiCluster
from system.own_loop.torch_model import Model


def test_private_loop_ends_if_the_final_backup_precedes_its_submit():
    """`study finish` and `backup create` run between `train_patients` and `submit`."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": "8s"})

    kits, model = [cluster.get_kit(name) for name in ("s0", "s1")], Model()
    for kit in kits:
        kit.write_text(kit.read_text().replace('"public"', '"differential"'))
    patients = {index: torch.randn(2, 16) for index in range(100)}

    def compute_loss(records):
        return (model(records) - 1).square().mean()

    with moefed.torch.Site(kits[0], model, timeout_seconds=20) as site:
        for training_round in site.iterate_rounds():
            training_round.train_patients(patients, compute_loss)
            break
    errors = []
    for kit, is_restart in [(kits[1], False), (kits[1], True), (kits[0], True)]:
        model = Model()
        try:
            with moefed.torch.Site(kit, model, timeout_seconds=20) as site:
                for training_round in site.iterate_rounds():
                    assert not is_restart
                    training_round.train_patients(patients, compute_loss)
                    cluster.request_json("study", "finish")
                    cluster.request_json("backup", "create", "backups/final")
                    assert training_round.submit().reason == "study_finished"
                report = site.evaluate_patients(
                    patients, lambda records: {"loss": compute_loss(records)}, {"loss": (0, 5)}
                )
                assert report is None
        except moefed.VersionReleasedError as error:
            errors.append(error)
    for kit in kits:
        receipts = subprocess.check_output([cluster.binary, "site", "receipts", "--config", kit], text=True)
        if "study_finished" not in receipts:
            errors.append(f"{kit.name} has no verdict: {receipts}")
    assert not errors, f"the errors of the loop and of two restarts are {errors}"
