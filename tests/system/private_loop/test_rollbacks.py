"""Restores of the cluster and of a site's files must refund no charge."""

import shutil
from contextlib import nullcontext, suppress

import pytest

import moefed.torch
from system.harness import expect_failure
from system.harness.local_cluster import start_empty_nodes, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import take_private_step


def take_steps(config_path, step_count):
    """Returns the epsilon of the last receipt."""
    with moefed.torch.Site(config_path, ClinicModel) as site:
        return [take_private_step(site, create_patients(30)) for _ in range(step_count)][-1].max_epsilon


@pytest.mark.parametrize("restores_charge_count", [False, True])
def test_restore_with_an_old_state_directory_refunds_nothing(restores_charge_count):
    with start_private_cluster(ClinicModel(), round_duration="4s") as cluster:
        config_path = cluster.get_site_config(0)
        state_directory = config_path.with_suffix(".state")
        take_steps(config_path, 1)
        cluster.run_command("backup", "create", cluster.directory / "backup")
        shutil.copytree(state_directory, cluster.directory / "state-backup")
        [count_path] = config_path.parent.glob("*.charges")
        count_backup = count_path.read_bytes()
        spent_epsilon, epsilon = take_steps(config_path, 2), None
        with start_empty_nodes(cluster):
            cluster.run_command("backup", "restore", cluster.directory / "backup")
            cluster.run_command("backup", "confirm")
            shutil.rmtree(state_directory)
            shutil.copytree(cluster.directory / "state-backup", state_directory)
            if restores_charge_count:
                count_path.write_bytes(count_backup)
            with suppress(moefed.StorageError):
                epsilon = take_steps(config_path, 1)
    with expect_failure("S13b") if restores_charge_count else nullcontext():
        assert epsilon is None or epsilon > spent_epsilon
