"""TA3: a node that crashes soon after each catch-up is never replaced (CORE-13, docs/consensus.md).

For 30 s, one node of five is killed 0.5 s after each catch-up, as for lack of memory, and restarted 2 s later, as by
moefed's unit. With `--control` it stays down.
"""

import time

import harness

CATCH_UP_TEXT = "the ledger has caught up"

cluster = harness.Cluster(harness.enter_namespaces(), node_count=5, expert_count=4, replace_node_after="8s")
faulty_node = next(node for node in cluster.nodes if node is not cluster.get_leader())
cluster.publish_round(range(4))
faulty_node.kill_process()


def run_until_caught_up() -> None:
    previous_count = len(faulty_node.find_log_lines(CATCH_UP_TEXT))
    faulty_node.start_process()
    assert harness.wait_until(lambda: len(faulty_node.find_log_lines(CATCH_UP_TEXT)) > previous_count, 30)


deadline, start_count = time.monotonic() + 30, 0
while time.monotonic() < deadline:
    if not harness.IS_CONTROL:
        run_until_caught_up()
        start_count += 1
        time.sleep(0.5)
        faulty_node.kill_process()
    time.sleep(2)

stripe_count = cluster.get_status()["nodes"][faulty_node.index]["stripe_count"]
harness.exit_with_result(
    stripe_count > 0, f"after {start_count} starts, {faulty_node.name} holds {stripe_count} stripes"
)
