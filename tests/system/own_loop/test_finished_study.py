"""Finished study."""

import torch

import moefed.torch
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import PatientClassifier, create_cohort, take_step


def test_last_round_of_a_finished_study_loads_the_final_version():
    """The refused training must not stay in the model."""
    model = PatientClassifier()
    with (
        start_local_cluster(model, "--backbone=shared") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, shared={"": "all_rows"}) as site,
    ):
        for training_round in site.iterate_rounds(2):
            training_round.add_records(range(512))
            take_step(torch.optim.SGD(model.parameters(), lr=0.5), model.compute_loss(create_cohort(512, 1)))
            if training_round.base_version == 1:
                cluster.run_command("study", "finish")
            receipt = training_round.submit()
            if training_round.base_version == 0:
                cluster.close_round()
        final_tensors = read_version(cluster, 1)
    differing_names = [name for name, tensor in model.state_dict().items() if not tensor.equal(final_tensors[name])]
    print(
        f"last receipt: {receipt.status} ({receipt.reason}); {len(differing_names)} tensors differ from the final"
        " version"
    )
    assert not differing_names
