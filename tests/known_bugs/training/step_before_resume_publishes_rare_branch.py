"""OJ1b: a round that takes a warm-up step before it resumes publishes a branch that one patient has trained.

Promise PRIV-15: a shared module is withheld until 64 records have reached it. One of 1,024 patients has an image. The
site is killed after that patient's step. The next run takes a step with its first batch to allocate the optimizer's
state, and then restores the checkpoint. The control takes no such step.
"""

import multiprocessing
import signal

import torch
from distributed_checkpoint_publishes_rare_branch import (
    BATCH_SIZE,
    IMAGE,
    IMAGE_ROW,
    KILLED_STEP,
    STEP_COUNT,
    ImageClassifier,
)
from harness import create_cohort, measure_recovery, read_version, run_script, start_cluster, take_step
from torch import nn

import moefed.torch


def train_round(config_path, checkpoint_path, is_killed, has_warm_up=False):
    model, (features, labels) = ImageClassifier(), create_cohort(BATCH_SIZE * STEP_COUNT, 0)
    images, optimizer = torch.zeros(len(features), 1, 8, 8), torch.optim.SGD(model.parameters(), 0.1, 0.9)
    images[IMAGE_ROW], first_step = IMAGE, 0

    def train_batch(step):
        rows = list(range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE))
        training_round.add_records(rows)
        take_step(optimizer, nn.functional.cross_entropy(model(features[rows], images[rows]), labels[rows]))

    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if has_warm_up:
            train_batch(0)
        if checkpoint_path.exists():
            state, optimizer_state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
            optimizer.load_state_dict(optimizer_state)
        for step in range(first_step, STEP_COUNT):
            train_batch(step)
            torch.save((model.state_dict(), optimizer.state_dict(), step + 1), checkpoint_path)
            if is_killed and step == KILLED_STEP:
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(ImageClassifier(), ["--backbone=shared"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt"
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments, False, has_warm_up=not is_control)
        print(f"{receipt.status}; withheld tensors: {receipt.withheld_tensors}")
        assert receipt.is_acknowledged
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    delta = after["image_encoder.0.weight"] - before["image_encoder.0.weight"]
    print(
        f"cosine of the published delta and the only image: {measure_recovery(delta.flatten(1), IMAGE.flatten()):.6f}"
    )
    return bool(delta.any())


if __name__ == "__main__":
    run_script(has_bug)
