"""The share of the stripes that docs/configuration.md promises to a node with a given capacity."""

import time

from .cluster import DEFAULT_CAPACITY, PROGRESS_TIMEOUT_SECONDS

REPLICA_COUNT = 3
# A fraction of the expected count, for which the documents state no tolerance. A capacity of 50 changes it far more.
STRIPE_COUNT_TOLERANCE = 0.1
ROUNDING_STRIPE_COUNT = 1


def compute_expected_counts(capacities, replica_total):
    """Return each node's proportional share of `replica_total`. A node holds at most one replica of each stripe."""
    max_count, counts = replica_total / REPLICA_COUNT, {}
    for name in sorted(capacities, key=capacities.get, reverse=True):
        remaining_capacity = sum(capacity for other, capacity in capacities.items() if other not in counts)
        counts[name] = min(max_count, (replica_total - sum(counts.values())) * capacities[name] / remaining_capacity)
    return counts


def list_placement_errors(placement):
    """Yield each node of a `placement` event whose capacity or stripe count does not follow its configuration."""
    replica_total = sum(node["stripe_count"] for node in placement["nodes"])
    expected_counts = compute_expected_counts(placement["capacities"], replica_total)
    for node in placement["nodes"]:
        capacity, expected_count = placement["capacities"][node["name"]], expected_counts[node["name"]]
        max_error = ROUNDING_STRIPE_COUNT + STRIPE_COUNT_TOLERANCE * expected_count
        if node["capacity"] != capacity or abs(node["stripe_count"] - expected_count) > max_error:
            yield f"expected capacity {capacity} and {expected_count:.1f} stripes for {node}"


def record_placement(cluster):
    """Record the placement once it follows the capacities, or after the progress timeout."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while True:
        nodes = cluster.wait_until_ready()["nodes"]
        placement = {
            "capacities": {node["name"]: cluster.capacities.get(node["name"], DEFAULT_CAPACITY) for node in nodes},
            "nodes": [{key: node.get(key) for key in ("name", "capacity", "stripe_count")} for node in nodes],
        }
        if not any(list_placement_errors(placement)) or time.monotonic() > deadline:
            return cluster.history.record_event("placement", **placement)
        time.sleep(0.2)
