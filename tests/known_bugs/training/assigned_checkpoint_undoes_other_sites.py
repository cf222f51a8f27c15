"""OJ6: a checkpoint of a closed round that is restored with `assign=True` undoes the other site's training.

Promise PY-12: an outdated copy is refused, also after a restart. The site is killed in round 1, another site publishes
version 1, and the restarted script restores its checkpoint. The control restores it without `assign=True`.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch

STEP_COUNT, KILLED_STEP = 32, 23


def train_round(config_path, checkpoint_path, site_index, is_killed=False, is_assigned=False):
    model, (features, labels), first_step = MixtureClassifier(), create_cohort(64 * STEP_COUNT, site_index), 0
    features = features.roll(site_index, 1)  # Each site has another task.
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        if checkpoint_path.exists():
            state, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state, assign=is_assigned)
        optimizer = torch.optim.Adam(model.parameters())
        for step in range(first_step, STEP_COUNT):
            rows = list(range(step * 64, (step + 1) * 64))
            training_round.add_records(rows)
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                torch.save((model.state_dict(), step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        assert training_round.submit().is_acknowledged


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(), ["--backbone=shared"], site_count=2) as cluster:
        arguments = [(cluster.get_site_config(it), cluster.directory / f"checkpoint-{it}.pt", it) for it in range(2)]
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments[0], True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        train_round(*arguments[1])
        cluster.close_round()
        try:
            train_round(*arguments[0], is_assigned=not is_control)
        except moefed.InvalidInputError as error:
            print(f"refused before the upload: {error}")
            return False
        versions = [read_version(cluster, it) for it in range(cluster.close_round() + 1)]
    initial, first, second = (torch.cat([it[name].flatten() for name in sorted(it)]) for it in versions)
    kept_share = ((second - initial) @ (first - initial) / (first - initial).square().sum()).item()
    print(f"version 2 has {kept_share:.2f} times the other site's update of round 1, expected at least 0.9")
    return kept_share < 0.9


if __name__ == "__main__":
    run_script(has_bug)
