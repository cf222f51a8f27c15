"""Inactive adapter."""

import peft
import torch

import moefed.torch
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import PatientClassifier, create_cohort, take_step


def test_inactive_adapter_is_published_once():
    """One optimizer holds two adapters, and only round 1 has a real learning rate."""
    base_model, (features, labels) = PatientClassifier(), create_cohort(512, 1)
    with start_local_cluster(base_model, "--backbone=frozen") as cluster:
        config = peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]")
        model = peft.get_peft_model(base_model, config, adapter_name="first")
        model.add_adapter("second", config)
        optimizer = torch.optim.SGD([tensor for name, tensor in model.named_parameters() if "lora_" in name], lr=1)
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(3):
                    for name in ("first", "second"):
                        model.set_adapter(name)
                        training_round.add_records(range(512))
                        take_step(optimizer, torch.nn.functional.cross_entropy(model(features), labels))
                    print(training_round.submit().status)
                    model.set_adapter("first")
                    optimizer.param_groups[0]["lr"] = 0.001
                    cluster.close_round()
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused: {error}")
            return
        weights = [read_version(cluster, version)["experts.0.0.weight"] for version in range(4)]
    multiples = [round(float((it - weights[0]).norm() / (weights[1] - weights[0]).norm()), 3) for it in weights[1:]]
    print(f"versions 1 to 3 hold these multiples of round 1's training: {multiples}; expected about 1 in each")
    assert multiples[-1] <= 1.5
