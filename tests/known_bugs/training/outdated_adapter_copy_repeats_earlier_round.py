"""TB1: an outdated copy of a LoRA adapter is not refused, so an earlier round's training is merged again.

The site keeps master weights of the adapter, which it creates before the loop. Round 2 has a thousandth of the learning
rate, so its delta must be far smaller than that of round 1. The control creates the master weights inside the round.
With ADAPTER_COPY=checkpoint, round 2 instead ends by restoring the adapter checkpoint of round 1.
"""

import copy
import os

import peft
import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster

import moefed.torch

USES_CHECKPOINT = os.environ.get("ADAPTER_COPY") == "checkpoint"


def train_master_weights(model, training_round, parameters, masters, learning_rate):
    features, labels = create_cohort(512, 1)
    optimizer = torch.optim.SGD(masters, learning_rate)
    for rows in training_round.iterate_batches(range(512), range(512), batch_size=64):
        model.zero_grad()
        torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]).backward()
        for master, parameter in zip(masters, parameters, strict=True):
            master.grad = parameter.grad
        optimizer.step()
        for master, parameter in zip(masters, parameters, strict=True):
            parameter.data.copy_(master)


def has_bug(is_control):
    torch.manual_seed(0)
    base_model = MixtureClassifier()
    with start_cluster(base_model, ["--backbone=frozen"]) as cluster:
        model = peft.get_peft_model(base_model, peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]"))
        parameters = [it for it in model.parameters() if it.requires_grad]
        masters, checkpoint = [it.detach().clone() for it in parameters], None
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round, learning_rate in zip(site.iterate_rounds(2), (1, 0.001), strict=True):
                if is_control or USES_CHECKPOINT:
                    masters = [it.detach().clone() for it in parameters]
                train_master_weights(model, training_round, parameters, masters, learning_rate)
                if USES_CHECKPOINT and not is_control:
                    checkpoint = checkpoint or copy.deepcopy(peft.get_peft_model_state_dict(model))
                    peft.set_peft_model_state_dict(model, checkpoint)
                try:
                    print(f"base version {training_round.base_version}: {training_round.submit().status}")
                except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
                    if is_control or training_round.base_version == 0:
                        raise
                    print(f"refused: {error}")
                    return False
                cluster.close_round()
        versions = [read_version(cluster, version) for version in range(3)]
    first, second = torch.stack([torch.cat([it[name].flatten() for name in sorted(it)]) for it in versions]).diff(dim=0)
    repeated_share = float(second @ first / (first @ first))
    print(f"the delta of round 2 contains {repeated_share:.3f} times that of round 1, expected about 0.001")
    return repeated_share > 0.5


if __name__ == "__main__":
    run_script(has_bug)
