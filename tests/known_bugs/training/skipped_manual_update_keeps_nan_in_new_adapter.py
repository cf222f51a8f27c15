"""OB14: after a `skipped` round with manual updates, an adapter that was added in that round ends the loop.

Promises PY-08 and PY-24: after `skipped`, adapters return to the round's start. The control uses `torch.optim.SGD`.
"""

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster

import moefed.torch


def has_bug(is_control):
    model, (features, labels) = MixtureClassifier(), create_cohort(512, 1)
    features[0, 0] = torch.nan
    with (
        start_cluster(model, ["--backbone=frozen"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]"))
        training_round.add_records(range(512))
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        if is_control:
            torch.optim.SGD(model.parameters(), 0.1).step()
        else:
            with torch.no_grad():
                for parameter in (it for it in model.parameters() if it.grad is not None):
                    parameter -= 0.1 * parameter.grad
        assert training_round.submit().status == "skipped"
        try:
            next(site.iterate_rounds())
        except moefed.ModelMismatchError as error:
            print(f"the next round fails: {error}")
            return True
    return any(it.isnan().any() for it in model.parameters())


if __name__ == "__main__":
    run_script(has_bug)
