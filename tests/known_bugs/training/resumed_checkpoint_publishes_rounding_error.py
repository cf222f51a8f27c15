"""OB5: a round that resumes from its checkpoint merges the rounding error of a quantized download.

Promise SITE-13: a rounded download affects only the site's copy. The script calls `load_latest` when it starts, as for
an evaluation. After the restart the round therefore has exact weights, and its checkpoint has the rounded ones. The
published update must equal what the training changed, or the submission must be refused. In the control, the restart
does not call `load_latest`.
"""

import multiprocessing
import signal

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step

import moefed.torch

NAME, STEP_COUNT, KILLED_STEP = "experts.0.0.weight", 16, 11


def run_site(config_path, directory, loads_latest, is_killed):
    model, (features, labels) = MixtureClassifier(width=180), create_cohort(64 * STEP_COUNT, 1)
    policy, path = moefed.torch.UploadPolicy(encoding="lossless"), directory / "checkpoint.pt"
    with moefed.torch.Site(config_path, model, policy, weights_format="quantized") as site:
        if loads_latest:
            site.load_latest()
        for training_round in site.iterate_rounds():
            version, loaded, first_step = training_round.base_version, copy_state(model), 0
            optimizer = torch.optim.Adam(model.parameters(), 1e-4)
            if path.exists() and (checkpoint := torch.load(path))["version"] == version:
                model.load_state_dict(checkpoint["model"])
                loaded, first_step = checkpoint["loaded"], checkpoint["step"] + 1
            for step in range(first_step, STEP_COUNT):
                rows = list(range(step * 64, (step + 1) * 64))
                take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
                torch.save({"version": version, "step": step, "model": model.state_dict(), "loaded": loaded}, path)
                if is_killed and (version, step) == (1, KILLED_STEP):
                    signal.raise_signal(signal.SIGKILL)
            assert training_round.submit().is_acknowledged
            if version == 1:
                return model.state_dict()[NAME] - loaded[NAME]
            (directory / "submitted").touch()


def has_bug(is_control):
    torch.manual_seed(0)
    with start_cluster(MixtureClassifier(width=180), ["--backbone=shared", "--privacy=public"]) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory
        process = multiprocessing.get_context("spawn").Process(target=run_site, args=(*arguments, True, True))
        process.start()
        while process.is_alive() and not (cluster.directory / "submitted").exists():
            process.join(0.1)
        cluster.close_round()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        try:
            training = run_site(*arguments, not is_control, False)
        except moefed.InvalidInputError as error:
            assert not is_control and "trained from other weights" in str(error), error
            print(f"refused before the upload: {error}")
            return False
        update = read_version(cluster, cluster.close_round())[NAME] - read_version(cluster, 1)[NAME]
    error = ((update - training).norm() / training.norm()).item()
    print(f"the published update differs from the site's training by {error:.1%} of its norm, expected 0")
    return error > 0.01


if __name__ == "__main__":
    run_script(has_bug)
