"""T13b: a router's LoRA adapter that is added inside a round gets no reservation loss in that round.

The published router sends the site's patients to other experts than the reserved 2 and 3. The control adds the adapter
before `iterate_rounds`.
"""

import copy

import peft
import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    published_model, (features, labels) = MixtureClassifier(), create_cohort(1024, seed=0)
    features += 2  # The clinic's patients differ from those of other sites.
    config = peft.LoraConfig(r=4, target_modules=r"gate|experts\.\d\.[02]")
    model = copy.deepcopy(published_model)
    with start_cluster(published_model, ["--backbone=shared", "--reserve=2,3=site-000"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                if is_control:
                    peft.inject_adapter_in_model(config, model)
                for training_round in site.iterate_rounds(1):
                    if not is_control:
                        peft.inject_adapter_in_model(config, model)
                    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-2)
                    for rows in training_round.iterate_batches(range(1024), range(1024), batch_size=16):
                        take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
                    receipt = training_round.submit()
                    print(f"status {receipt.status}, tokens {receipt.selection.tokens}")
                    published_model.load_state_dict(read_version(cluster, cluster.close_round()))
        except moefed.ModelMismatchError as error:
            print(f"refused before the upload: {error}")
            return False
    choices = published_model.gate(published_model.norm(published_model.encoder(features))).topk(2).indices
    print("the published router's choices for the site's patients:", choices.flatten().bincount(minlength=4).tolist())
    return bool((choices >= 2).float().mean() < 0.9)


run_script(has_bug)
