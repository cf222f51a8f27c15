"""UA12: moves to a member that cannot fetch are never aborted, so one crash blocks every publication (CORE-11).

A drained member that has caught up can no longer connect to its peers, and is added again. Another follower
then crashes, and every stripe keeps two connected replicas. With `--control` the member stays drained.
"""

import os
import time

import harness

MEMBER_GROUP_ID, EXPERTS = 20000, range(8)

cluster = harness.Cluster(harness.enter_namespaces())
old_nodes, member = cluster.nodes, cluster.create_node()
# The packet filter identifies the member's connections by its group id.
group_id = os.getgid()
os.setgid(MEMBER_GROUP_ID)
member.start_process()
os.setgid(group_id)
for action in ("add-node", "drain-node"):
    cluster.require_command("cluster", action, member.name)
assert harness.wait_until(lambda: cluster.is_ready() and not cluster.get_status()["nodes"][3]["stripe_count"], 60)
cluster.nodes, leader = old_nodes, cluster.get_leader()
cluster.publish_round(EXPERTS)
rules = "".join(f"meta skgid {MEMBER_GROUP_ID} tcp dport {node.peer_port} drop;" for node in old_nodes)
harness.run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
if not harness.IS_CONTROL:
    cluster.require_command("cluster", "add-node", member.name)
time.sleep(4)
next(node for node in old_nodes if node is not leader).kill_process()
try:
    outcome = cluster.publish_round(EXPERTS, timeout=25)
except AssertionError as error:
    outcome = error
harness.exit_with_result(isinstance(outcome, AssertionError), f"the round after the crash gives {outcome!r}")
