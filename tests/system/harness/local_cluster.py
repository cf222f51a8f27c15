"""Clusters of `moefed cluster start` whose version 0 is a PyTorch model."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager

from safetensors.torch import load_file, save_file

from moefed.testing import LocalCluster
from system.harness.commands import create_directory, run_command


def start_local_cluster(model, *options, site_count=1, round_duration=None, layout=None):
    """Returns a `LocalCluster` of three nodes, with the attribute `model_path`. Its kits default to `consortium`.

    `options` are arguments of `moefed cluster start`, and `layout` is the text of the file for `--layout`.
    """
    directory = create_directory()
    if hasattr(model, "save_pretrained"):
        model.save_pretrained(model_path := directory / "model")
    else:
        tensors = {name: tensor.clone().contiguous() for name, tensor in model.state_dict().items()}
        save_file(tensors, model_path := directory / "model.safetensors")
    if layout is not None:
        (directory / "layout.toml").write_text(layout)
        options = (*options, f"--layout={directory}/layout.toml")
    cluster = LocalCluster(
        directory / "cluster", model_path, site_count=site_count, round_duration=round_duration, options=options
    )
    cluster.model_path = model_path
    return cluster


def start_private_cluster(model, *options, round_duration="3s", **keywords):
    """Like `start_local_cluster`, with `differential` kits."""
    return start_local_cluster(model, "--privacy=differential", *options, round_duration=round_duration, **keywords)


@contextmanager
def start_empty_nodes(cluster):
    """Stops `cluster`, and runs its nodes with empty data directories, as a restore or a next study requires."""
    cluster.stop()
    with ExitStack() as stack:
        for node_directory in cluster.directory.glob("nodes/node-*"):
            shutil.rmtree(node_directory / "data")
            command = [cluster.binary, "node", f"--config={node_directory / 'node.toml'}"]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        yield


def set_epsilon(cluster, epsilon, site_index=0):
    """Appends `epsilon` to the kit's last section, which is [privacy], and returns the kit's path."""
    with cluster.get_site_config(site_index).open("a") as kit:
        kit.write(f"epsilon = {float(epsilon)}\n")
    return cluster.get_site_config(site_index)


def read_version(cluster, version, *options):
    """Returns the tensors that `moefed model export` writes for `version`."""
    path = create_directory() / "export.safetensors"
    cluster.run_command("model", "export", "--version", version, "--output", path, *options)
    return {name: tensor.clone() for name, tensor in load_file(path).items()}


def run_site_command(cluster, *arguments, site_index=0, check=True):
    """Returns the JSON output of `moefed site` with `arguments`."""
    config_option = f"--config={cluster.get_site_config(site_index)}"
    return run_command("site", *arguments, config_option, "--json", check=check, timeout=60).json
