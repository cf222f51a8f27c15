"""UA7: moves to a node that cannot open connections are never aborted, so one crash blocks all rounds (CORE-11).

The firewalls of three nodes do not admit a new fourth one yet. It answers the leader's heartbeats, but fetches nothing.
One old node then crashes, and every stripe keeps two connected replicas. With `--control`, the firewalls block both
directions.
"""

import os
import time

import harness

NEW_GROUP_ID, EXPERTS = 20000, range(8)

cluster = harness.Cluster(harness.enter_namespaces(), replace_node_after="4s")
cluster.publish_round(EXPERTS)
old_nodes, leader = cluster.nodes, cluster.get_leader()
new_node = cluster.create_node()
rules = "".join(f"meta skgid {NEW_GROUP_ID} tcp dport {node.peer_port} drop;" for node in old_nodes)
rules += f"tcp dport {new_node.peer_port} drop;" * harness.IS_CONTROL
harness.run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
# The packet filter identifies the new node's connections by its group id.
group_id = os.getgid()
os.setgid(NEW_GROUP_ID)
new_node.start_process()
os.setgid(group_id)
cluster.nodes = old_nodes
cluster.run_command("cluster", "add-node", new_node.name, timeout=10)
assert harness.wait_until(lambda: len(cluster.get_status()["nodes"]) == 4, 30), "the new node was not added"
time.sleep(6)
cluster.publish_round(EXPERTS)
next(node for node in old_nodes if node is not leader).kill_process()
try:
    outcome = cluster.publish_round(EXPERTS, timeout=25)
except AssertionError as error:
    outcome = error
cluster.print_status()
harness.exit_with_result(isinstance(outcome, AssertionError), f"the round after the crash gives {outcome!r}")
