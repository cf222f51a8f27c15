"""OJ3: `weights_format="auto"` changes the format in a restart, so the same round's checkpoint is refused.

Promise: docs/python.md, "A restarted run may restore a checkpoint of the same round". Both processes have the same
script, options and link. The first lacks every expert, so it downloads quantized weights. The second needs only its
`working_set`, so it downloads exact ones. The control sets `weights_format="quantized"`.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch

NAME, STEP_COUNT, KILLED_STEP = "experts.0.0.weight", 16, 11


def create_model():
    return MixtureClassifier(width=180, expert_count=8)


def train_round(config_path, checkpoint_path, weights_format, is_killed):
    model, (features, labels) = create_model(), create_cohort(64 * STEP_COUNT, 0)
    optimizer, policy = torch.optim.Adam(model.parameters(), 1e-4), moefed.torch.UploadPolicy(encoding="lossless")
    options = {"working_set": [0, 1], "max_downlink_mbps": 3, "weights_format": weights_format}
    with moefed.torch.Site(config_path, model, policy, **options) as site:
        training_round, first_step = next(site.iterate_rounds(1)), 0
        loaded = copy_state(model)
        if checkpoint_path.exists():
            state, loaded, first_step = torch.load(checkpoint_path)
            model.load_state_dict(state)
        for step in range(first_step, STEP_COUNT):
            rows = slice(step * 64, (step + 1) * 64)
            take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            if is_killed and step == KILLED_STEP:
                torch.save((model.state_dict(), loaded, step + 1), checkpoint_path)
                signal.raise_signal(signal.SIGKILL)
        assert training_round.submit().is_acknowledged
    return model.state_dict()[NAME] - loaded[NAME]


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(create_model(), ["--backbone=shared", "--privacy=public"], round_duration="20s") as cluster:
        cluster.run_command("round", "pause")
        weights_format = "quantized" if is_control else "auto"
        arguments = cluster.get_site_config(0), cluster.directory / "checkpoint.pt", weights_format
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        try:
            training = train_round(*arguments, False)
        except moefed.InvalidInputError as error:
            print(f"refused after the resumed training: {error}")
            return True
        update = read_version(cluster, cluster.close_round())[NAME] - read_version(cluster, 0)[NAME]
    error = ((update - training).norm() / training.norm()).item()
    print(f"the published update differs from the site's training by {error:.1%} of its norm, expected 0")
    return error > 0.01


if __name__ == "__main__":
    run_script(has_bug)
