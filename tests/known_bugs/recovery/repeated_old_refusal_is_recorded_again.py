"""UA15: the repetition of an old refusal counts as a new one, and can get 429 instead of its receipt (CORE-02).

A site gets 20 refusals for an archived base in each of two rounds, which is within the limit. Five rounds later it
repeats those begins. With `--control` it repeats them one round later.
"""

import os
import time

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, create_submission, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=2, expert_count=2, expert_bytes=1024)


def publish_rounds(round_count):
    for _ in range(round_count):
        close_round(cluster, submit_delta(cluster, "s0", cluster.get_version())["round"])


def send_begin(manifest):
    """Stays below the limit of 20 submission requests a second."""
    time.sleep(0.06)
    return cluster.send_request(cluster.nodes[0], "POST", "/v1/submissions", "s1", manifest)[0]


manifests = [create_submission(cluster, "s1", 0)[0] for _ in range(40)]
publish_rounds(4)
for batch in (manifests[:20], manifests[20:]):
    publish_rounds(1)
    for manifest in batch:
        assert cluster.send_submission(manifest, {}, 60)["reason"] == "stale_base"
publish_rounds(1 if IS_CONTROL else int(os.environ.get("REFUSAL_AGE_ROUNDS", "5")))
limited_count = [send_begin(manifest) for manifest in manifests].count(429)
refusals = get_json(cluster, f"/v1/rounds/{cluster.get_version() + 1}").get("refusals", {}).get("s1", [])
exit_with_result(
    limited_count or refusals, f"{limited_count} repetitions got 429, and the open round lists {len(refusals)} as new"
)
