"""T37b: the operator's reservation crashes a DDP site that trains LoRA adapters on unfused experts.

The reservation routes all tokens to two experts, and DDP raises an error for the other experts' adapters. The control
has no reservation.
"""

import peft
import torch
from harness import MixtureClassifier, create_cohort, run_ranks, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def train_rank(rank: int, config_path: str) -> str:
    config = peft.LoraConfig(r=4, target_modules=r"experts\.\d\.[02]", modules_to_save=["gate"])
    model = torch.nn.parallel.DistributedDataParallel(peft.get_peft_model(MixtureClassifier(), config))
    features, labels = create_cohort(1024, seed=0)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    try:
        with moefed.torch.Site(config_path, model) as site:
            training_round = next(site.iterate_rounds(1))
            for rows in training_round.iterate_batches(range(1024), range(1024), batch_size=64):
                take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
            return str(training_round.submit().status)
    except moefed.ModelMismatchError:
        return "explained"
    except RuntimeError as error:
        return f"RuntimeError: {str(error)[:90]}"


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    with start_cluster(
        MixtureClassifier(), ["--backbone=shared", *([] if is_control else ["--reserve=2,3=site-000"])]
    ) as cluster:
        results = run_ranks(train_rank, str(cluster.get_site_config(0)))
    print("rank 0:", results[0])
    return results[0] not in ("accepted", "explained")


if __name__ == "__main__":
    run_script(has_bug)
