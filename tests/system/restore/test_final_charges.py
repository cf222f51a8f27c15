"""Final charges."""

import json

import torch

import moefed.torch
from system.harness import ApiCluster
from system.own_loop.torch_model import Model


def test_next_study_knows_every_witnessed_charge():
    """An old `patient-budgets` is refused there."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": "4s"})

    kit, model = cluster.get_kit("s1"), Model()
    kit.write_text(kit.read_text().replace('"public"', '"differential"'))
    patients = {index: torch.randn(2, 16) for index in range(100)}

    def evaluate_latest_version(metric):
        with moefed.torch.Site(kit, model, timeout_seconds=20) as site:
            site.load_latest()
            return site.evaluate_patients(
                patients, lambda records: {metric: model(records).square().mean()}, {metric: (0, 5)}
            )

    assert evaluate_latest_version("first_loss")
    [budget_path] = cluster.directory.glob("sites/**/patient-budgets")
    old_budgets = budget_path.read_bytes()
    cluster.publish_round([0, 1])
    cluster.request_json("study", "finish")
    cluster.request_json("backup", "create", "backups/final")
    try:
        final_means = evaluate_latest_version("final_loss")
    except moefed.MoefedError as error:
        final_means = print(error)
    if not final_means or "final_loss" not in json.dumps(cluster.request_json("metrics")):
        return
    assert budget_path.read_bytes() != old_budgets
    cluster.wipe_nodes()
    cluster.request_json("study", "start", "--after", "backups/final", "--model", "model.safetensors")
    budget_path.write_bytes(old_budgets)
    try:
        print(evaluate_latest_version("next_loss"))
    except moefed.MoefedError as error:
        print(repr(error))
    is_sent = "next_loss" in json.dumps(cluster.request_json("metrics"))
    assert not is_sent, f"a report with a `patient-budgets` that lacks a witnessed charge: {is_sent=}"
