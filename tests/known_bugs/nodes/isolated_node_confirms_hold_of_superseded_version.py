"""UA9: an isolated node confirms the hold of a superseded version that it takes for the latest (API-08).

A site holds version 1 at a follower that has missed the publication of version 2. With `--control` the follower stays
connected. It needs nftables.
"""

import time

import harness

cluster = harness.Cluster(
    harness.enter_namespaces(), expert_count=2, version_history="0s", retained_rounds=1, max_staleness=0
)
cluster.publish_round([0])
leader = cluster.get_leader()
follower = next(node for node in cluster.nodes if node is not leader)
assert cluster.submit_deltas("s0", [0]).get("status") == "accepted"
assert cluster.send_request(follower, "GET", "/v1/round")[1]["version"] == 1
cluster.nodes = [leader]
if not harness.IS_CONTROL:
    rule = f"type filter hook input priority 0; tcp dport {follower.peer_port} drop;"
    harness.run_shell(f"nft 'table inet faults {{ chain input {{ {rule} }}; }}'")
assert cluster.execute_action("close_round", round=2)[0] == 200
assert harness.wait_until(lambda: cluster.get_version() == 2, 30)
time.sleep(1)
held_at = time.monotonic()
hold_status, _ = cluster.send_request(follower, "POST", "/v1/versions/1/hold", "s1")
cluster.publish_round([0])
read_status, _ = cluster.send_request(leader, "GET", "/v1/versions/1", "s1")
elapsed_seconds = time.monotonic() - held_at
harness.exit_with_result(
    hold_status == 204 and read_status == 410 and elapsed_seconds < 30,
    f"the hold got HTTP {hold_status}, and {elapsed_seconds:.1f} s later the version gets HTTP {read_status}",
)
