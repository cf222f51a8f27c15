"""Submissions with constant deltas, for an `ApiCluster`. Requests are retried for up to `TIMEOUT_SECONDS`."""

from unittest.mock import patch

import numpy as np

from system.harness.expectations import measure_wait

TIMEOUT_SECONDS = 120
STALL_PATTERN = "zzz;" * 4
"""For `Node.stall_writes`: it occurs in each chunk whose deltas equal `DEFAULT_DELTA`."""
DEFAULT_DELTA = float(np.frombuffer(STALL_PATTERN.encode(), "<f4")[0])


def create_submission(cluster, site, base_version, delta=DEFAULT_DELTA, **manifest_fields):
    """Returns the manifest and the chunks of a submission that changes every parameter by `delta`."""
    with patch.object(cluster, "generate_values", lambda _, group: np.full_like(cluster.initial_weights[group], delta)):
        manifest, chunks = cluster.create_submission(site, base_version, range(cluster.expert_count))
    return manifest | manifest_fields, chunks


def submit_delta(cluster, site, base_version, delta=DEFAULT_DELTA, **manifest_fields):
    submission = create_submission(cluster, site, base_version, delta, **manifest_fields)
    receipt = cluster.send_submission(*submission, timeout=TIMEOUT_SECONDS)
    assert "status" in receipt, receipt
    return receipt


def get_json(cluster, path, account="operator"):
    return cluster.get_json(path, account, TIMEOUT_SECONDS)


def wait_for_version(cluster, version):
    assert measure_wait(lambda: cluster.get_version() >= version, TIMEOUT_SECONDS), (
        f"version {version} is not published"
    )


def close_round(cluster, round_number):
    status, result = cluster.execute_action("close_round", timeout=TIMEOUT_SECONDS, round=round_number)
    assert status == 200, (status, result)
    wait_for_version(cluster, round_number)
