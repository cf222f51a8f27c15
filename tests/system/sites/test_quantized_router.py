"""Quantized submissions while the gate's merge policy changes."""

import numpy as np
from safetensors.numpy import load_file

from system.harness.small_submissions import (
    create_tensors,
    start_small_cluster,
    submit_experts,
    sync_version,
)


def load_router(cluster):
    version = sync_version(cluster, "s0")
    return version, load_file(cluster.directory / "s0.safetensors")["gate.weight"]


def test_router_rows_stay_exact_in_round_of_policy_change():
    """Regression: `quantized` rounds router rows that are merged, in the round in which `gate_weighting` is changed.

    The open round has the policy `total`, which merges every router row. The operator sets `per_row`, which applies
    from the next round. One site submits with `--encoding quantized`. Expected: the published router is the base plus
    its exact delta.
    """
    cluster = start_small_cluster(settings={"policy.gate_weighting": "total"})
    version, base = load_router(cluster)
    cluster.request_json("settings", "set", "--gate-weighting", "per_row")
    deltas = create_tensors([0], 0.01)
    assert (
        submit_experts(cluster, "s0", version, options=["--encoding", "quantized"], deltas=deltas)["status"]
        == "accepted"
    )
    cluster.request_json("round", "close")
    assert cluster.get_json("/v1/rounds/1")["policy"]["gate_weighting"] == "total"
    error = load_router(cluster)[1] - base - deltas["gate.weight"]
    relative_error = np.linalg.norm(error) / np.linalg.norm(deltas["gate.weight"])
    print(f"relative L2 error of the merged router delta: {relative_error:.2g}")
    assert relative_error <= 1e-3, (
        f"the merged router rows have a relative error of {relative_error:.2g}, expected only f32 rounding"
    )
