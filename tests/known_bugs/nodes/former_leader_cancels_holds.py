"""VB8: a former leader cancels a hold that the new leader has renewed (API-08).

The leader is cut off for about 4 s, from just before a hold expires. A site renews the hold at the new leader.
With `--control` the former leader stays cut off. It needs nftables.
"""

import os
import time

import harness

FIRST_GROUP_ID = 20000
start_process = harness.Node.start_process


def start_process_in_own_group(node):
    """The packet filter identifies a node's connections by its group id."""
    group_id = os.getgid()
    os.setgid(FIRST_GROUP_ID + node.index)
    start_process(node)
    os.setgid(group_id)


harness.Node.start_process = start_process_in_own_group
cluster = harness.Cluster(harness.enter_namespaces(), expert_count=2, version_history="0s")
for _ in range(2):
    cluster.publish_round([0])
# A request stays in the nodes' reports for 3 s, and the hold lasts another 30 s.
expires_at = time.monotonic() + 33
assert cluster.request_with_retry("POST", "/v1/versions/1/hold", "s1")[0] == 204
time.sleep(1)
for _ in range(6):
    cluster.publish_round([0])
time.sleep(expires_at - 3 - time.monotonic())
leader = cluster.get_leader()
cluster.nodes = [node for node in cluster.nodes if node is not leader]
rules = f"meta skgid {FIRST_GROUP_ID + leader.index} drop; tcp dport {leader.peer_port} reject with tcp reset;"
time.sleep(expires_at - 0.3 - time.monotonic())
harness.run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
time.sleep(2)
assert harness.wait_until(lambda: cluster.request_with_retry("GET", "/v1/versions/latest")[0] == 200, 20)
hold_status, _ = cluster.request_with_retry("POST", "/v1/versions/1/hold", "s1")
assert hold_status == 204, f"the renewal got HTTP {hold_status}"
print(f"the hold was renewed {time.monotonic() - expires_at:.1f} s after its first expiry")
if not harness.IS_CONTROL:
    harness.run_shell("nft delete table inet faults")
time.sleep(7)
read_status, _ = cluster.request_with_retry("GET", "/v1/versions/1", "s1")
harness.exit_with_result(read_status == 410, f"7 s after a confirmed hold, the version gets HTTP {read_status}")
