"""OJ2: a restart on a faster link shrinks the round's working set, and the other experts' training is discarded.

Promise PY-10 and docs/python.md: the working set is every expert if their changes download in time, and a round keeps
its working set after a restart. The killed process has all 8 experts, with `weights_format="auto"` on a slow downlink.
The restarted one has a fast downlink, and restores no checkpoint. In the control its downlink is still slow.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step

import moefed.torch

EXPERT_COUNT, STEP_COUNT, KILLED_STEP, SLOW_DOWNLINK_MBPS = 8, 16, 4, 3


def create_model():
    return MixtureClassifier(width=180, expert_count=EXPERT_COUNT)


def train_round(config_path, options, is_killed=False):
    model, (features, labels) = create_model(), create_cohort(64 * STEP_COUNT, 0)
    optimizer = torch.optim.Adam(model.parameters(), 1e-4)
    with moefed.torch.Site(config_path, model, **options) as site:
        training_round = next(site.iterate_rounds(1))
        print(f"version {training_round.base_version}, {options}: {sorted(training_round.working_set)}", flush=True)
        for step, rows in enumerate(torch.arange(len(features)).split(64)):
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                signal.raise_signal(signal.SIGKILL)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(create_model(), ["--backbone=shared", "--privacy=public"], 2, "20s") as cluster:
        cluster.run_command("round", "pause")
        config_path, slow_options = cluster.get_site_config(0), {"max_downlink_mbps": SLOW_DOWNLINK_MBPS}
        with moefed.torch.Site(config_path, create_model()) as site:
            site.load_latest()
        train_round(cluster.get_site_config(1), {"working_set": range(EXPERT_COUNT - 2)})
        cluster.close_round()
        process = multiprocessing.get_context("spawn").Process(
            target=train_round, args=(config_path, slow_options, True)
        )
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        receipt = train_round(config_path, slow_options if is_control else {})
    print(f"{receipt.status}; sent experts {sorted(receipt.selection.tokens)}, expected all {EXPERT_COUNT}")
    return len(receipt.selection.tokens) < EXPERT_COUNT


if __name__ == "__main__":
    run_script(has_bug)
