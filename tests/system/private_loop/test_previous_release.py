"""Private steps on the nodes of the previous release, which pool no statistics."""

import json
from pathlib import Path

import moefed.torch
from system.harness import Cluster, wait_until
from system.harness.commands import BINARY
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import take_private_step


def test_statistics_are_pooled_only_after_the_upgrade(previous_binary):
    def run_round():
        """Returns the names of the statistics that the cluster has pooled from the round's steps."""
        for site in sites:
            assert take_private_step(site, create_patients(5)).is_acknowledged
        cluster.close_round()
        return json.loads(sites[0].client._native_site.witness_charges()).get("statistics", {}).keys()

    tensors = {name: tensor.numpy() for name, tensor in ClinicModel().state_dict().items()}
    cluster = Cluster(tensors, binary=previous_binary, init_options=["--backbone=shared"])
    sites = [moefed.torch.Site(cluster.get_kit(index), ClinicModel) for index in range(3)]
    assert not run_round()
    cluster.upgrade_nodes()
    assert run_round() >= {"errors", "recent/errors"}


def test_previous_release_opens_the_budgets_only_until_it_would_ignore_an_exclusion(previous_binary):
    tensors = {name: tensor.numpy() for name, tensor in ClinicModel().state_dict().items()}
    cluster = Cluster(tensors, binary=previous_binary, init_options=["--backbone=shared"])
    with moefed.torch.Site(kit := cluster.get_kit(0), ClinicModel) as site:
        epsilon = take_private_step(site, create_patients(5)).max_epsilon
    assert cluster.request_json("site", "log", "--config", kit)["max_epsilon"] == epsilon

    # A sync of a version that is never published keeps the state directory open.
    process = cluster.start_command("site", "sync", "--config", kit, "--min-version=9", "--output=model.safetensors")
    wait_until(lambda: f" {process.pid} " in Path("/proc/locks").read_text())
    exclusion = ["site", "exclude", "patient-0", "--config", kit]
    assert "a release before 0.4.0" in cluster.run_command(*exclusion, binary=BINARY).text
    process.kill()
    process.communicate()
    cluster.run_command(*exclusion, binary=BINARY, check=True)
    assert "has format version 2" in cluster.sync_site(0).text
