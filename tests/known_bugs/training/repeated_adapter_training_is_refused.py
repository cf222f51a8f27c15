"""PB3: after a revert, reproducible LoRA training that keeps its best step is refused as an outdated copy.

Each round seeds the generator, adds a new adapter, and ends by restoring a checkpoint of that same round. The operator
reverts to version 0, so round 2 computes the same adapter as round 1. The control has another seed in each round.
"""

import copy

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    torch.manual_seed(0)
    model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    with (
        start_cluster(model, ["--backbone=frozen"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for index, training_round in enumerate(site.iterate_rounds(2)):
            torch.manual_seed(index if is_control else 0)
            adapted_model = peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]"))
            optimizer, checkpoints = torch.optim.Adam(adapted_model.parameters(), 0.001), []
            for _ in range(4):
                training_round.add_records(range(512))
                take_step(optimizer, torch.nn.functional.cross_entropy(adapted_model(features), labels))
                checkpoints.append(copy.deepcopy(peft.get_peft_model_state_dict(adapted_model)))
            peft.set_peft_model_state_dict(adapted_model, checkpoints[2])
            try:
                assert training_round.submit().is_acknowledged
            except moefed.InvalidInputError as error:
                print(f"the training on version {training_round.base_version} is refused: {error}")
                return True
            adapted_model.unload()
            cluster.close_round()
            cluster.run_command("model", "revert", "--version", 0)
    return False


if __name__ == "__main__":
    run_script(has_bug)
