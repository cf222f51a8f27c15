"""UA10: the close does not wait for sites that a node with a one-way partition delays (CORE-09, CORE-10).

A follower cannot connect to its peers, but answers their requests. A site runs `site submit` 0.9 s before the deadline.
With `--control` the follower is cut off in both directions.
"""

import os
import time

from blake3 import blake3
from harness import IS_CONTROL, Cluster, Node, enter_namespaces, exit_with_result, run_shell
from submissions import close_round, get_json, submit_delta, wait_for_version

FIRST_GROUP_ID = 20000


def start_with_group_id(node, start_process=Node.start_process):
    """The packet filter identifies a connection's source node by its group id."""
    group_id = os.getgid()
    os.setgid(FIRST_GROUP_ID + node.index)
    start_process(node)
    os.setgid(group_id)


Node.start_process = start_with_group_id
settings = {"round_duration": "8s", "max_close_delay": "30s"}
cluster = Cluster(enter_namespaces(), site_count=40, expert_count=2, expert_bytes=1024, **settings)
leader = cluster.get_leader()
follower = next(node for node in cluster.nodes if node is not leader)


def get_first_node(site):
    """The hash of a site's token selects the address that it tries first."""
    return cluster.nodes[int.from_bytes(blake3(cluster.tokens[site].encode()).digest(2), "little") % 3]


site = next(site for site in cluster.sites[1:] if get_first_node(site) is follower)
assert cluster.sync_site(site, timeout=50)[0] == 0
rules = "".join(f"meta skgid {FIRST_GROUP_ID + follower.index} tcp dport {it.peer_port} drop;" for it in cluster.nodes)
rules += f"tcp dport {follower.peer_port} drop;" * IS_CONTROL
run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
cluster.nodes = [leader]
submit_delta(cluster, "s0", 0)
close_round(cluster, 1)
submit_delta(cluster, "s0", 1)
time.sleep(max(0, get_json(cluster, "/v1/round")["remaining_ms"] / 1000 - 0.9))
status = cluster.submit_with_cli(site, 1, timeout=50)[1]["status"]
wait_for_version(cluster, 2)
record = get_json(cluster, "/v1/rounds/2")
close_delay_ms = record["closed_at_ms"] - record["due_at_ms"]
exit_with_result(status == "deferred", f"the site's status is {status}, and the close waited {close_delay_ms} ms")
