"""Private steps on the nodes of the previous release, which pool no statistics."""

import json

import moefed.torch
from system.harness import Cluster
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
