"""A restore of the cluster together with an old state directory refunds the charges in between (known bug S13).

The site takes three steps. The cluster and the state directory return to their backups from after the first, and the
site takes a fourth. The control keeps the current state directory.
"""

import shutil
import subprocess
from contextlib import ExitStack

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

model = ClinicModel()


def take_steps(config_path, step_count):
    """Return the epsilon of the last receipt."""
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(step_count):
            training_round.train_patients(create_patients(30), model.compute_loss)
            receipt = training_round.submit()
    return receipt.max_epsilon


def run_rollback(restores_state, restores_charge_count):
    """Return the violations."""
    with start_cluster(model, round_duration="4s") as cluster, ExitStack() as nodes:
        config_path = cluster.get_site_config(0)
        state_directory = config_path.with_suffix(".state")
        take_steps(config_path, 1)
        cluster.run_command("backup", "create", cluster.directory / "backup")
        shutil.copytree(state_directory, cluster.directory / "state-backup")
        [count_path] = config_path.parent.glob("*.charges")
        count_backup = count_path.read_bytes()
        spent_epsilon = take_steps(config_path, 2)
        cluster.stop()
        for directory in (cluster.directory / "nodes").iterdir():
            shutil.rmtree(directory / "data")
            command = [cluster.binary, "node", f"--config={directory / 'node.toml'}"]
            nodes.callback(nodes.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        cluster.run_command("backup", "restore", cluster.directory / "backup")
        if restores_state:
            shutil.rmtree(state_directory)
            shutil.copytree(cluster.directory / "state-backup", state_directory)
        if restores_charge_count:
            count_path.write_bytes(count_backup)
        try:
            epsilon = take_steps(config_path, 1)
        except moefed.MoefedError as error:
            print(f"refused: {error}")
            epsilon = None
    message = f"epsilon was {spent_epsilon} after three steps, and is {epsilon} after four"
    return [message] if epsilon is not None and epsilon <= spent_epsilon else []


if __name__ == "__main__":
    exit_with_violations(run_rollback(restores_state=not parse_control_flag(__doc__), restores_charge_count=False))
