"""PB11: `report_metrics` refuses scores that were computed with a trained adapter disabled.

The control reports inside the `disable_adapter` block.
"""

import contextlib

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster

import moefed.torch


def has_bug(is_control):
    base_model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    with start_cluster(base_model, ["--backbone=frozen"]) as cluster:
        model = peft.get_peft_model(base_model, peft.LoraConfig(target_modules=r"experts\.\d+\.[02]"))
        with moefed.torch.Site(cluster.get_site_config(0), model) as site, torch.no_grad():
            version, factors = site.load_latest(), peft.get_peft_model_state_dict(model)
            peft.set_peft_model_state_dict(model, {name: torch.randn_like(it) for name, it in factors.items()})
            with model.disable_adapter():
                loss = torch.nn.functional.cross_entropy(model(features), labels)
            try:
                with model.disable_adapter() if is_control else contextlib.nullcontext():
                    site.report_metrics({"loss": loss}, version=version, record_count=512)
            except moefed.InvalidInputError as error:
                assert "has been trained" in str(error), error
                return True
    return False


if __name__ == "__main__":
    run_script(has_bug)
