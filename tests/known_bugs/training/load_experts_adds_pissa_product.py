"""TB2: `load_experts` after a PiSSA adapter was added makes the site submit the weights' principal components.

The adapter is added inside the round, and `load_experts` precedes the first forward pass, as the documentation
requires. The learning rate is negligible, so version 1 must nearly equal version 0. The control calls `load_experts`
before it adds the adapter.
"""

import peft
import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    torch.manual_seed(0)
    base_model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    config = peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]", init_lora_weights="pissa")
    with start_cluster(base_model, ["--backbone=frozen"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), base_model, working_set=[0, 1]) as site:
                for training_round in site.iterate_rounds(1):
                    if is_control:
                        training_round.load_experts()
                    model = peft.get_peft_model(base_model, config)
                    training_round.load_experts()
                    optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.001)
                    for rows in training_round.iterate_batches(range(512), range(512), batch_size=64):
                        take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
                    print(training_round.submit().status)
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            if is_control:
                raise
            print(f"refused: {error}")
            return False
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    names = [f"experts.{expert}.0.weight" for expert in range(4)]
    changes = [round(float((after[name] - before[name]).norm() / before[name].norm()), 4) for name in names]
    print(f"relative changes of the experts: {changes}, expected under 0.01")
    return max(changes) > 0.01


if __name__ == "__main__":
    run_script(has_bug)
