"""PD3: a running node that receives ledger entries, but no chunk, is never replaced (CORE-13).

Packets of over 9,000 bytes to one node's peer port are dropped. Rounds are published for five times
`replace_node_after`. With `--control`, all packets to that port are dropped. It needs nftables.
"""

import time

import harness

EXPERTS = range(8)

cluster = harness.Cluster(
    harness.enter_namespaces(), node_count=5, expert_count=len(EXPERTS), expert_bytes=65536, replace_node_after="5s"
)
cluster.publish_round(EXPERTS)
leader = cluster.get_leader()
faulty_node = next(node for node in cluster.nodes if node is not leader)
harness.run_shell(
    "nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }; add rule ip faults "
    f"input tcp dport {faulty_node.peer_port} meta length > {0 if harness.IS_CONTROL else 9000} drop'"
)
cluster.nodes.remove(faulty_node)
deadline = time.monotonic() + 25
while time.monotonic() < deadline:
    version = cluster.publish_round(EXPERTS)
    time.sleep(2)
status = cluster.get_status()
state = status["nodes"][faulty_node.index]
harness.exit_with_result(
    state["stripe_count"] > 0 or state["is_voter"],
    f"at version {version}, {faulty_node.name} has {state['stripe_count']} stripes, and is_voter is "
    f"{state['is_voter']}; problems: {status['problems']}",
)
