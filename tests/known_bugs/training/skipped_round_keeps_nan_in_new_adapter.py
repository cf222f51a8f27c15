"""PB8: after a `skipped` round, the B matrices of an adapter that was added in that round keep their NaN.

The control adds the adapter before the loop.
"""

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    config = peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]")
    features[0, 0] = torch.nan
    with (
        start_cluster(model, ["--backbone=frozen"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        if is_control:
            peft.get_peft_model(model, config)
        for training_round in site.iterate_rounds(1):
            if not is_control:
                peft.get_peft_model(model, config)
            training_round.add_records(range(512))
            take_step(torch.optim.Adam(model.parameters()), torch.nn.functional.cross_entropy(model(features), labels))
            assert training_round.submit().status == "skipped"
    names = [name for name, tensor in model.named_parameters() if "lora_" in name and tensor.isnan().any()]
    print(f"{len(names)} matrices of the adapter have a NaN, expected 0")
    return bool(names)


if __name__ == "__main__":
    run_script(has_bug)
