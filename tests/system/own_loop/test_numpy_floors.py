"""Numpy floors."""

import contextlib
import json

import torch
from safetensors.torch import save_file

import moefed
from system.harness.local_cluster import read_version, run_site_command, start_local_cluster
from system.harness.models import PatientClassifier


def compute_deltas(model, expert_index, record):
    model.zero_grad()
    model.experts[expert_index](record).square().sum().backward()
    deltas = {name: -0.01 * tensor.grad for name, tensor in model.named_parameters() if tensor.grad is not None}
    return deltas | {"gate.weight": torch.zeros_like(model.gate.weight)}


def test_numpy_and_command_line_submissions_keep_to_the_floors():
    """Neither declares its records."""
    model, records = PatientClassifier(), torch.randn(3, 32)
    with start_local_cluster(model, "--backbone=frozen", site_count=3) as cluster:
        for site_index in range(3):
            with cluster.get_site_config(site_index).open("a") as kit:
                kit.write("min_records = 64\n")
        # Site 2 meets the floor, so that the round is never empty.
        for site_index, record_counts in ((0, None), (2, {2: 100})):
            with (
                moefed.Site(cluster.get_site_config(site_index)) as site,
                contextlib.suppress(moefed.InvalidInputError),
            ):
                deltas = {
                    name: it.numpy() for name, it in compute_deltas(model, site_index, records[site_index]).items()
                }
                site.submit(0, deltas, {site_index: 1}, records=record_counts)
        save_file(compute_deltas(model, 1, records[1]), deltas_path := cluster.directory / "deltas.safetensors")
        (counts_path := cluster.directory / "counts.json").write_text(json.dumps({"1": 1}))
        options = ["--base-version", 0, "--deltas", deltas_path, "--tokens", counts_path]
        run_site_command(cluster, "submit", *options, site_index=1, check=False)
        before, after = read_version(cluster, 0), read_version(cluster, cluster.close_round())
    cosines = []
    for index, interface in enumerate(("NumPy", "command line")):
        delta = after[f"experts.{index}.0.weight"] - before[f"experts.{index}.0.weight"]
        cosines.append(float(torch.cosine_similarity(delta, records[index], 1).abs().max()))
        print(f"{interface}: cosine of a published row with the one record: {cosines[-1]:.6f}")
    assert max(cosines) <= 0.99
