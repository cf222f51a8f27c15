"""YE2: a worker of `torch.multiprocessing.spawn` that returns with an open `Site` does not send its charged metrics.

docs/private-training.md promises them unless the script calls `sys.exit`. The patients are synthetic. With `--control`
the same function runs in a plain subprocess.
"""

import subprocess
import sys

import harness
import torch.multiprocessing

import moefed.torch


def run_site(_rank, config_path):
    site = moefed.torch.Site(config_path, model := harness.ClinicModel())
    for training_round in site.iterate_rounds():
        patients, bounds = harness.create_patients(100), {"loss": (0, 5)}
        assert training_round.evaluate_patients(patients, lambda it: {"loss": model.compute_loss(it)}, bounds)
        break


if __name__ == "__main__" and sys.argv[1:2] == ["--site"]:
    run_site(0, sys.argv[2])
elif __name__ == "__main__":
    is_control = harness.parse_control_flag(__doc__)
    with harness.start_cluster(harness.ClinicModel(), round_duration="5s") as cluster:
        if is_control:
            subprocess.run([sys.executable, __file__, "--site", cluster.get_site_config(0)], check=True)
        else:
            torch.multiprocessing.spawn(run_site, (cluster.get_site_config(0),))
        epsilon = harness.run_site_command(cluster, "log")["max_epsilon"]
        versions = cluster.run_command("metrics")["versions"]
    print(outcome := f"epsilon is {epsilon}, and the cluster has metrics of {len(versions)} versions")
    harness.exit_with_violations([] if versions else [outcome])
