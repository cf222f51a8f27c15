"""The coarse encodings of private steps and of their versions, beside programs of the previous release."""

import numpy as np
import torch
from safetensors.numpy import load_file

import moefed.torch
from system.harness import BINARY, Cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import start_fork_server, take_private_step


def create_model():
    torch.manual_seed(0)
    return ClinicModel(hidden_width=2048)


def start_cluster(binary):
    """Returns the cluster, and a function that publishes a private step of the sites 0 and 1."""

    def publish_steps():
        assert all(take_private_step(site, create_patients(300, 1)).is_acknowledged for site in sites)
        return cluster.close_round()

    start_fork_server()
    tensors = {name: tensor.numpy() for name, tensor in create_model().state_dict().items()}
    cluster = Cluster(tensors, binary=binary, site_count=5, init_options=["--backbone=shared"])
    arguments = create_model, moefed.torch.UploadPolicy(encoding="quantized")
    sites = [moefed.torch.Site(cluster.get_kit(index), *arguments, weights_format="quantized") for index in range(2)]
    return cluster, publish_steps


def verify_download(cluster, site, binary, version, max_errors):
    result = cluster.sync_site(site, "--weights-format", "quantized", "--timeout", "20s", binary=binary)
    assert result.returncode == 0 and result.json["version"] == version, result.text
    exact_weights = cluster.export_model(version, "--exact")
    for name, tensor in load_file(cluster.directory / f"s{site}.safetensors").items():
        max_error = max(max_errors.get(name, 0), np.abs(exact_weights[name]).mean() / 16)
        assert np.abs(tensor - exact_weights[name]).max() <= max_error, (site, version, name)


def test_sites_of_both_releases_download_noisy_versions(previous_binary):
    """Site 2 runs the previous release, site 3 this one, and site 4 alternates. The nodes upgrade after round 1."""
    cluster, publish_steps = start_cluster(previous_binary)
    previous_weights, max_errors = cluster.export_model(0), {}
    for round_index in range(6):
        version = publish_steps()
        if round_index == 0:
            cluster.upgrade_nodes()
        weights = cluster.export_model(version, "--exact")
        for name, tensor in weights.items():
            max_errors[name] = 4 * np.abs(tensor - previous_weights[name]).mean() or max_errors.get(name, 0)
        binaries = {2: previous_binary, 3: BINARY, 4: [BINARY, previous_binary][round_index // 2 % 2]}
        for site in sorted(binaries, reverse=round_index % 2):
            verify_download(cluster, site, binaries[site], version, max_errors)
        assert cluster.request_json("audit", "--version", version)["matches"]
        previous_weights = weights
    version = cluster.request_json("model", "revert", "--version", 0)["version"]
    for site, binary in binaries.items():
        verify_download(cluster, site, binary, version, {})


def test_previous_auditor_reports_no_false_difference(previous_binary):
    cluster, publish_steps = start_cluster(BINARY)
    exit_status, output = cluster.run_json_command("audit", "--version", publish_steps(), binary=previous_binary)
    assert output.get("matches", True), (exit_status, output)
