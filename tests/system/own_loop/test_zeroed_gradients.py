"""Zeroed gradients."""

import torch

import moefed.torch
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import PatientClassifier, create_cohort


def test_zeroed_gradients_add_no_records():
    """One patient's gradient is applied, and those of 511 others are zeroed."""
    model, (features, labels) = PatientClassifier(), create_cohort(512, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with (
        start_local_cluster(model, "--backbone=shared") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, shared={"": "all_rows"}) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for rows in [torch.arange(1), *torch.arange(1, 512).split(73)]:
                training_round.add_records(rows.tolist())
                optimizer.zero_grad()
                model.compute_loss((features[rows], labels[rows])).backward()
                if len(rows) > 1:
                    optimizer.zero_grad(set_to_none=False)
                optimizer.step()
            token_count = sum(training_round.get_token_counts().values())
            receipt = training_round.submit()
        print(f"{receipt.status}; {token_count} tokens counted, 2 applied")
        if receipt.is_acknowledged:
            delta = (
                read_version(cluster, cluster.close_round())["encoder.weight"]
                - read_version(cluster, 0)["encoder.weight"]
            )
            print(
                "cosine of a published row with the one patient:"
                f" {torch.cosine_similarity(delta, features[0], 1).abs().max():.6f}"
            )
    assert token_count <= 2
