"""OM8: a round that has unfrozen parameters cannot submit the checkpoint of its last step after a restart.

docs/python.md: a restarted run may restore a checkpoint of the same round. The site trains its head for 4 steps and
then the whole model, and is killed between its last step and `submit`. The control has no kill.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch

BATCH_SIZE, HEAD_STEP_COUNT, STEP_COUNT, KILLED_STEP = 128, 4, 20, 19


def train_round(config_path, checkpoint_path, is_killed):
    model, (features, labels) = MixtureClassifier(), create_cohort(BATCH_SIZE * STEP_COUNT, 0)
    optimizer, first_step = torch.optim.SGD(model.parameters(), 0.05), 0
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, STEP_COUNT):
            model.requires_grad_(step >= HEAD_STEP_COUNT).head.requires_grad_(True)
            rows = list(range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE))
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                torch.save((model.state_dict(), step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared", "--privacy=public"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt"
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        try:
            receipt = train_round(*arguments, False)
        except moefed.InvalidInputError as error:
            print(f"refused: {error}")
            return True
    token_count = sum(receipt.selection.tokens.values())
    expected_count = 2 * BATCH_SIZE * (STEP_COUNT - HEAD_STEP_COUNT)
    print(f"{receipt.status} with {token_count} tokens, expected {expected_count}")
    return token_count != expected_count


if __name__ == "__main__":
    run_script(has_bug)
