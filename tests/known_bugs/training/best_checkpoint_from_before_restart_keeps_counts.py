"""TB11: a best checkpoint from before a restart is sent with the records and tokens of the steps that it undoes.

The site resumes a round from its last checkpoint, and ends by restoring its best one, as `load_best_model_at_end` does.
That is the checkpoint of step 1, with 4 patients, so the floors must withhold it. The control has no kill.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch

BATCH_SIZE, STEP_COUNT, BEST_STEP, KILLED_STEP = 4, 128, 1, 8


def train_round(config_path, directory, first_step=1, is_killed=False):
    model, (features, labels) = MixtureClassifier(), create_cohort(BATCH_SIZE * STEP_COUNT, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if first_step > 1:
            model.load_state_dict(torch.load(directory / f"step-{first_step - 1}.pt"))
        for step in range(first_step, STEP_COUNT + 1):
            rows = list(range((step - 1) * BATCH_SIZE, step * BATCH_SIZE))
            training_round.add_records(rows)
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if step in (BEST_STEP, KILLED_STEP):
                torch.save(model.state_dict(), directory / f"step-{step}.pt")
            if is_killed and step == KILLED_STEP:
                signal.raise_signal(signal.SIGKILL)
        model.load_state_dict(torch.load(directory / f"step-{BEST_STEP}.pt"))
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, 1, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        receipt = train_round(*arguments, 1 if is_control else KILLED_STEP + 1)
        token_count = sum(receipt.selection.tokens.values())
        print(f"{receipt.status}, with {token_count} tokens sent; {2 * BATCH_SIZE} tokens trained the checkpoint")
        if not receipt.is_acknowledged:
            return False
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    rank = torch.linalg.matrix_rank(after["encoder.weight"] - before["encoder.weight"], rtol=1e-3)
    print(f"the published delta of the encoder has rank {rank}, which is its number of patients")
    return True


if __name__ == "__main__":
    run_script(has_bug)
