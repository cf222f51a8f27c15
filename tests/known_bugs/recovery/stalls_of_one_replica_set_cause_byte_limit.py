"""CORE-31: intermittent disk stalls of one replica set give the next round a byte limit, if another set stores chunks.

Each submission's writes stall for `STALL_SECONDS` on the set that lacks the gate. Meanwhile one site repeats the gate's
small chunk. The control lacks that site.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    IS_CONTROL,
    Cluster,
    compute_submission_id,
    enable_write_stalls,
    enter_namespaces,
    exit_with_result,
    wait_until,
)
from submissions import STALL_PATTERN, create_submission, get_json, submit_delta, wait_for_version

STALL_SECONDS = 2.5


def repeat_gate_chunk(cluster, site):
    manifest, chunks = create_submission(cluster, site, 0)
    assert cluster.send_submission(manifest, chunks, should_commit=False) == {}
    path = f"/v1/submissions/{compute_submission_id(manifest)}/chunks/0"

    def upload_chunks():
        while cluster.request_with_retry("PUT", path, site, chunks[0])[0] == 204:
            time.sleep(0.04)

    threading.Thread(target=upload_chunks, daemon=True).start()


enable_write_stalls(directory := enter_namespaces())
cluster = Cluster(directory, node_count=6, site_count=8, expert_count=2, disk_mib=2048, round_duration="20s")
gate_replicas = get_json(cluster, "/v1/cluster")["stripe_replicas"][0]
stalled_nodes = [node for node in cluster.nodes if node.index not in gate_replicas]
if not IS_CONTROL:
    repeat_gate_chunk(cluster, cluster.sites[0])
with ThreadPoolExecutor(1) as executor:
    for site in cluster.sites[1:]:
        for node in stalled_nodes:
            node.stall_writes(STALL_PATTERN)
        receipt = executor.submit(submit_delta, cluster, site, 0)
        time.sleep(STALL_SECONDS)
        assert not receipt.done(), "expected the submission to wait for stalled_nodes"
        for node in stalled_nodes:
            node.resume_writes()
        receipt.result()
wait_for_version(cluster, 1)
plan = {}
assert wait_until(lambda: plan.update(get_json(cluster, "/v1/status").get("load") or {}) or plan, 10), "no load plan"
exit_with_result(plan.get("max_upload_bytes"), f"the load plan is {plan}")
