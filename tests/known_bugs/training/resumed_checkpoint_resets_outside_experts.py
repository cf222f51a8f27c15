"""OB3: on a slow downlink, a round that resumes from its own checkpoint undoes the other sites' training.

Promises P8 and PY-10: the training of an expert outside the working set is discarded. The restarted site downloads more
experts than the killed one had, and its checkpoint overwrites them with the previous version. The control has no kill.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch

EXPERT_COUNT, STEP_COUNT, KILLED_STEP = 8, 32, 23


def create_model():
    return MixtureClassifier(width=180, expert_count=EXPERT_COUNT)


def train_round(config_path, checkpoint_path, site_index, max_downlink_mbps=None, is_killed=False):
    model, (features, labels) = create_model(), create_cohort(64 * STEP_COUNT, site_index)
    features = features.roll(site_index, 1)  # Each site has another task.
    optimizer, first_step = torch.optim.Adam(model.parameters(), 1e-4), 0
    with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=max_downlink_mbps) as site:
        training_round = next(site.iterate_rounds(1))
        print(
            f"site {site_index}, version {training_round.base_version}: {sorted(training_round.working_set)}",
            flush=True,
        )
        if checkpoint_path.exists():
            state, optimizer_state, first_step, version = torch.load(checkpoint_path)
            assert version == training_round.base_version
            model.load_state_dict(state)
            optimizer.load_state_dict(optimizer_state)
        for step in range(first_step, STEP_COUNT):
            rows = list(range(step * 64, (step + 1) * 64))
            training_round.add_records(rows)
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                checkpoint = model.state_dict(), optimizer.state_dict(), step + 1, training_round.base_version
                torch.save(checkpoint, checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        assert training_round.submit().is_acknowledged


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(create_model(), ["--backbone=shared", "--privacy=public"], 2, "20s") as cluster:
        cluster.run_command("round", "pause")
        arguments = [(cluster.get_site_config(it), cluster.directory / f"checkpoint-{it}.pt", it) for it in range(2)]
        with moefed.torch.Site(cluster.get_site_config(0), create_model()) as site:
            next(site.iterate_rounds())  # It loads version 0, and misses that round.
        train_round(*arguments[1])
        cluster.close_round()
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments[0], 1, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        train_round(*arguments[0], 1)
        versions = [read_version(cluster, it) for it in range(cluster.close_round() + 1)]
    kept_shares = []
    for expert in range(EXPERT_COUNT):
        initial, first, second = (it[f"experts.{expert}.0.weight"].flatten() for it in versions)
        kept_shares.append(round(((second - initial) @ (first - initial) / (first - initial).square().sum()).item(), 2))
    print(f"each expert of version 2 has this share of the other site's update: {kept_shares}, expected about 1")
    return min(kept_shares) < 0.5


if __name__ == "__main__":
    run_script(has_bug)
