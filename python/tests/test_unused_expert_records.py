"""A record count of 0 for an expert without tokens is equivalent to an omitted count."""

import json

import numpy as np
import pytest
from safetensors.numpy import save_file

import moefed
from private_sites import ClinicModel
from test_floors import run_site_command


@pytest.mark.parametrize("interface", ["numpy", "cli"])
def test_record_count_of_zero_does_not_center_the_router_rows(start_cluster, tmp_path, interface):
    cluster = start_cluster(ClinicModel(), "--backbone=shared", has_floors=True)
    tokens, records = {0: 900, 1: 900}, {0: 900, 1: 900, 2: 0, 3: 0}
    with moefed.Site(cluster.get_site_config(0)) as site:
        weights = site.sync().read_weights(tokens)
        deltas = {name: np.full_like(array, 0.5) for name, array in weights.items()}
        if interface == "numpy":
            site.submit(0, deltas, tokens, records=records)
    if interface == "cli":
        save_file(deltas, tmp_path / "deltas")
        (tmp_path / "tokens").write_text(json.dumps(tokens))
        (tmp_path / "records").write_text(json.dumps(records))
        options = [f"--{name}={tmp_path / name}" for name in ("deltas", "tokens", "records")]
        run_site_command(cluster, "submit", "--base-version=0", *options)
    cluster.close_round()
    with moefed.Site(cluster.get_site_config(0)) as site:
        delta = site.sync(min_version=1).read_gate()["gate.weight"] - weights["gate.weight"]
    np.testing.assert_allclose(delta[:2], 0.5, atol=1e-5)
