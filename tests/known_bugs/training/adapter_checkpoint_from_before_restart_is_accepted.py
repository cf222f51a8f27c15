"""TB14: after a restart, the adapter checkpoint of an earlier round is accepted, and merged a second time.

Each process trains one round, and ends by restoring the best adapter checkpoint, which stays that of round 1. The
control deletes that checkpoint between the rounds.
"""

import multiprocessing

import peft
import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch


def train_round(config_path, checkpoint_path, learning_rate):
    torch.manual_seed(0)
    model = peft.get_peft_model(MixtureClassifier(), peft.LoraConfig(r=8, target_modules=r"experts\.\d+\.[02]"))
    optimizer, (features, labels) = torch.optim.SGD(model.parameters(), learning_rate), create_cohort(512, 1)
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            for rows in training_round.iterate_batches(range(512), range(512), batch_size=64):
                take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if not checkpoint_path.exists():
                torch.save(peft.get_peft_model_state_dict(model), checkpoint_path)
            peft.set_peft_model_state_dict(model, torch.load(checkpoint_path))
            assert training_round.submit().is_acknowledged


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=frozen"]) as cluster:
        config_path, checkpoint_path = cluster.get_site_config(0), cluster.directory / "best.pt"
        process = multiprocessing.get_context("spawn").Process(
            target=train_round, args=(config_path, checkpoint_path, 1)
        )
        process.start()
        process.join()
        cluster.close_round()
        if is_control:
            checkpoint_path.unlink()
        try:
            train_round(config_path, checkpoint_path, 0.001)
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            if is_control:
                raise
            print(f"refused: {error}")
            return False
        versions = [read_version(cluster, version) for version in range(cluster.close_round() + 1)]
    first, second = torch.stack([torch.cat([it[name].flatten() for name in sorted(it)]) for it in versions]).diff(dim=0)
    repeated_share = float(second @ first / (first @ first))
    print(f"the delta of round 2 contains {repeated_share:.3f} times that of round 1, expected about 0.001")
    return repeated_share > 0.5


if __name__ == "__main__":
    run_script(has_bug)
