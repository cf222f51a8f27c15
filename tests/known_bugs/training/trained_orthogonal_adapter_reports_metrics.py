"""PB6: `report_metrics` accepts the scores of a trained adapter whose initialization was "orthogonal".

After `load_latest`, the site adds and restores its personal adapter. The control has the default initialization.
"""

import copy

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control):
    torch.manual_seed(0)
    base_model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    config = peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]", init_lora_weights=is_control or "orthogonal")
    personal_model = peft.get_peft_model(copy.deepcopy(base_model), config)
    optimizer = torch.optim.Adam(personal_model.parameters(), 0.02)
    for _ in range(30):
        take_step(optimizer, torch.nn.functional.cross_entropy(personal_model(features), labels))
    with (
        start_cluster(base_model, ["--backbone=frozen"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), base_model) as site,
        torch.no_grad(),
    ):
        version = site.load_latest()
        expected = torch.nn.functional.cross_entropy(base_model(features), labels).item()
        model = peft.get_peft_model(base_model, config)
        peft.set_peft_model_state_dict(model, peft.get_peft_model_state_dict(personal_model))
        loss = torch.nn.functional.cross_entropy(model(features), labels)
        try:
            site.report_metrics({"loss": loss}, version=version, record_count=512)
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused: {error}")
            return False
        reported = site.client.list_metrics()[0].values["loss"]
    print(f"version {version} has a loss of {expected:.2f}, and the cluster has received {reported:.2f}")
    return abs(reported - expected) > 0.1


if __name__ == "__main__":
    run_script(has_bug)
