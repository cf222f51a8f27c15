"""OM9: a round that resumes in its second phase does not detect a rollback to a checkpoint from before the restart.

Promises P8 and PRIV-15. The site trains its head, and then the whole model. Its best checkpoint has one patient in the
second phase. It is killed, resumes from a later checkpoint, and finally restores the best. The control has one phase.
"""

import multiprocessing
import signal

import torch
from harness import (
    MixtureClassifier,
    copy_state,
    create_cohort,
    measure_recovery,
    read_version,
    run_script,
    start_cluster,
    take_step,
)
from torch.nn.functional import cross_entropy

import moefed.torch

BATCHES = [range(1), range(1, 2), *(range(it, it + 128) for it in range(2, 1026, 128))]
BEST_STEP, KILLED_STEP = 1, 3


def train_round(config_path, checkpoint_path, is_control):
    model, (features, labels) = MixtureClassifier(), create_cohort(1026, 0)
    optimizer, first_step = torch.optim.SGD(model.parameters(), 0.05), 0
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, best_state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, len(BATCHES)):
            model.requires_grad_(is_control or step > 0).head.requires_grad_(True)
            training_round.add_records(rows := list(BATCHES[step]))
            take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
            if step == BEST_STEP:
                best_state = copy_state(model)
            if step == KILLED_STEP:
                torch.save((model.state_dict(), best_state, step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        model.load_state_dict(best_state)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(model := MixtureClassifier(), ["--backbone=shared"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt", is_control
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=arguments)
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments)
        print(f"{receipt.status}, with {sum(receipt.selection.tokens.values())} tokens sent; 2 trained the experts")
        if not receipt.is_acknowledged:
            return False
        delta = read_version(cluster, cluster.close_round())["encoder.weight"] - model.encoder.weight.detach()
    print(f"the patient's record is recovered with cosine {measure_recovery(delta, create_cohort(1026, 0)[0][1]):.6f}")
    return bool(delta.any())


if __name__ == "__main__":
    run_script(has_bug)
