"""QA8: a node that the leader cannot reach confirms a hold that then expires (API-08).

A site holds a version, and renews the hold after 29 s at a follower whose peer port has just become unreachable.
With `--control` the port stays reachable. It needs nftables.
"""

import time

import harness

directory = harness.enter_namespaces()
cluster = harness.Cluster(directory, expert_count=2, version_history="0s")
leader = cluster.get_leader()
follower = next(node for node in cluster.nodes if node is not leader)
for _ in range(2):
    cluster.publish_round([0])
assert cluster.send_request(leader, "POST", "/v1/versions/1/hold", "s1")[0] == 204
held_at = time.monotonic()
for _ in range(6):
    cluster.publish_round([0])
time.sleep(held_at + 28 - time.monotonic())
if not harness.IS_CONTROL:
    rule = f"type filter hook input priority 0; tcp dport {follower.peer_port} drop;"
    harness.run_shell(f"nft 'table inet faults {{ chain input {{ {rule} }}; }}'")
time.sleep(1)
hold_status, _ = cluster.send_request(follower, "POST", "/v1/versions/1/hold", "s1")
time.sleep(8)
read_status, _ = cluster.send_request(leader, "GET", "/v1/versions/1", "s1")
harness.exit_with_result(
    hold_status == 204 and read_status == 410,
    f"the renewed hold got HTTP {hold_status}, and 8 s later the version gets HTTP {read_status}",
)
