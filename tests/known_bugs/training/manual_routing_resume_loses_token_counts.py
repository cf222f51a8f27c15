"""OB8: with `routing="manual"`, a round that resumes from its checkpoint lacks the tokens before the restart.

Promise P8: the counts are the tokens that trained each expert. The site is killed after 12 of 16 steps, and resumes the
same round. The control counts with the routing hooks.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch

BATCH_SIZE, STEP_COUNT, KILLED_STEP = 128, 16, 11


def train_round(config_path, checkpoint_path, routing, is_killed):
    model, (features, labels) = MixtureClassifier(), create_cohort(BATCH_SIZE * STEP_COUNT, 0)
    optimizer, first_step = torch.optim.SGD(model.parameters(), 0.1), 0
    with moefed.torch.Site(config_path, model, routing=routing) as site:
        if routing == "manual":
            model.gate.register_forward_hook(lambda _, __, it: site.record_routing(it.topk(2)[1], is_training=True))
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, STEP_COUNT):
            rows = list(range(step * BATCH_SIZE, (step + 1) * BATCH_SIZE))
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                torch.save((model.state_dict(), step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared", "--privacy=public"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt", "hooks" if is_control else "manual"
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments, False)
    token_count, expected_count = sum(receipt.selection.tokens.values()), 2 * BATCH_SIZE * STEP_COUNT
    print(f"{receipt.status} with {token_count} tokens, expected {expected_count}")
    return token_count != expected_count


if __name__ == "__main__":
    run_script(has_bug)
