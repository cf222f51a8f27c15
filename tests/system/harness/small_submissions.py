"""A cluster with a model of 8 square experts, and submissions of one expert through the command line or HTTP."""

import random
import time

import numpy as np

from system.harness.api_cluster import ApiCluster
from system.harness.expectations import wait_until
from system.harness.wire import compute_submission_id, encode_raw

EXPERT_COUNT, WIDTH = 8, 64


def create_tensors(experts, scale, row_count=WIDTH):
    generator = np.random.default_rng()
    shapes = {f"experts.{expert}.weight": (row_count, WIDTH) for expert in experts}
    shapes["gate.weight"] = (EXPERT_COUNT, WIDTH)
    return {name: generator.standard_normal(shape, "f4") * np.float32(scale) for name, shape in shapes.items()}


def start_small_cluster(site_count=2, row_count=WIDTH, settings=None, **options):
    model, settings = create_tensors(range(EXPERT_COUNT), 1, row_count), {"round_duration": "15m", **(settings or {})}
    cluster = ApiCluster(model, site_count=site_count, settings=settings, **options)
    cluster.request_timeout_seconds = 10
    return cluster


def sync_version(cluster, site):
    return cluster.sync_site(site, check=True).json["version"]


def submit_experts(cluster, site, base_version, scale=0.01, options=(), deltas=None, experts=(0,)):
    """Runs `moefed site submit`, and returns its JSON output."""
    deltas = deltas or create_tensors(experts, scale, cluster.group_lengths[0] // WIDTH)
    result = cluster.submit_files(site, base_version, deltas, dict.fromkeys(experts, 100), *options)
    return result.json or {"stderr": result.stderr}


def build_submission(cluster, site, base_version):
    """Returns the id, the manifest and the chunks by stripe of a submission of expert 0."""
    tensors = create_tensors([0], 0.01)
    chunks = {0: encode_raw(tensors["gate.weight"]), 1: encode_raw(tensors["experts.0.weight"])}
    manifest = cluster.create_manifest(site, base_version, {0: 100}, chunks, random.getrandbits(52))
    return compute_submission_id(manifest), manifest, chunks


def wait_for_leader(cluster):
    return wait_until(cluster.get_leader, 30, 0.05)


def get_deadline(cluster):
    """Returns the open round's deadline on the clock of time.monotonic."""
    return time.monotonic() + cluster.get_json("/v1/round")["remaining_ms"] / 1000
