"""UA7b: a member that answers heartbeats but never catches up keeps its stripes after `replace_node_after` (CORE-13).

One of four nodes restarts and cannot connect to its peers. With `--control` it stays down.
"""

import os

import harness

MEMBER_GROUP_ID, EXPERTS = 20000, range(8)

cluster = harness.Cluster(harness.enter_namespaces(), node_count=4, replace_node_after="8s")
cluster.publish_round(EXPERTS)
leader = cluster.get_leader()
member_index, member = next(entry for entry in enumerate(cluster.nodes) if entry[1] is not leader)
cluster.nodes = [node for node in cluster.nodes if node is not member]
rules = "".join(f"meta skgid {MEMBER_GROUP_ID} tcp dport {node.peer_port} drop;" for node in cluster.nodes)
harness.run_shell(f"nft 'table inet faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}'")
member.kill_process()
if not harness.IS_CONTROL:
    # The packet filter identifies the member's connections by its group id.
    group_id = os.getgid()
    os.setgid(MEMBER_GROUP_ID)
    member.start_process()
    os.setgid(group_id)


def count_member_stripes():
    return cluster.get_status()["nodes"][member_index]["stripe_count"]


is_replaced = harness.wait_until(lambda: count_member_stripes() == 0, 40)
harness.exit_with_result(not is_replaced, f"{member.name} holds {count_member_stripes()} stripes")
