"""Switched adapter."""

import peft
import torch

import moefed.torch
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import PatientClassifier, create_cohort, take_step


def test_dropped_adapter_adds_no_records():
    """One adapter trains on 511 patients, and then another on one."""
    base_model, (features, labels) = PatientClassifier(), create_cohort(512, 1)
    with start_local_cluster(base_model, "--backbone=frozen") as cluster:
        config = peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]")
        model = peft.get_peft_model(base_model, config, adapter_name="common")
        model.add_adapter("rare", config)
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    for name, rows in (
                        ("common", torch.arange(1, 512)),
                        ("rare", torch.arange(1)),
                    ):
                        model.set_adapter(name)
                        optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], lr=1)
                        training_round.add_records(rows.tolist())
                        take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
                    receipt = training_round.submit()
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused: {error}")
            return
        print(f"{receipt.status}; sent tokens {receipt.selection.tokens}")
        if not receipt.is_acknowledged:
            return
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    names = [f"experts.{expert}.0.weight" for expert in receipt.selection.tokens]
    ranks = [int(torch.linalg.matrix_rank(after[name] - before[name], rtol=1e-3)) for name in names]
    print(f"ranks of the published deltas: {ranks}; rank 1 is one patient's gradient")
    assert min(ranks) != 1
