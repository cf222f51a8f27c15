"""SF4: after a short loss of both followers, a healthy cluster closes its round `max_close_delay` late.

A firewall rejects the nodes' connections to each other's API ports, as behind a load balancer. The followers are
paused for 1.3 s early in a round in which one site is absent, just before the leader's next probe of the API addresses.
The control pauses them between two probes.
"""

import os
import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, Node, enter_namespaces, exit_with_result, run_shell, wait_until
from submissions import close_round, get_json, submit_delta, wait_for_version

FIRST_GROUP_ID, PAUSE_SECONDS, MAX_DELAY_MS = 61000, 1.3, 8000
PROBE_INTERVAL_SECONDS, DETECTION_SECONDS = 5.2, 0.95


def start_process(node):
    """Each node has its own group id, by which the firewall recognizes its connections."""
    command = [node.binary, "node", "--config", node.cluster.directory / "nodes" / node.name / "node.toml"]
    with node.log_path.open("a") as log:
        node.process = subprocess.Popen(command, stdout=log, stderr=log, group=FIRST_GROUP_ID + node.index)


def reject_other_api_ports():
    run_shell("nft add table inet firewall")
    run_shell("nft 'add chain inet firewall output { type filter hook output priority 0; }'")
    for source, target in ((source, target) for source in range(3) for target in range(3) if source != target):
        match = f"meta skgid {FIRST_GROUP_ID + source} tcp dport {28000 + 2 * target}"
        run_shell(f"nft add rule inet firewall output {match} counter reject with tcp reset")


directory, Node.start_process = enter_namespaces(), start_process
reject_other_api_ports()
cluster = Cluster(directory, site_count=2, expert_count=2, expert_bytes=1024, round_duration="30s")
for site in cluster.sites:
    submit_delta(cluster, site, 0)
close_round(cluster, 1)
submit_delta(cluster, "s0", 1)
leader = cluster.get_leader()
followers = [node for node in cluster.nodes if node is not leader]
time.sleep(1)
counters = run_shell("nft list ruleset")
wait_until(lambda: run_shell("nft list ruleset") != counters, timeout=6, interval=0.02)
time.sleep(1 if IS_CONTROL else PROBE_INTERVAL_SECONDS - DETECTION_SECONDS)
for signal_number in signal.SIGSTOP, signal.SIGCONT:
    for node in followers:
        os.kill(node.process.pid, signal_number)
    time.sleep(PAUSE_SECONDS)
print(f"the leader was {leader.name}, and is {cluster.get_leader().name}")
wait_for_version(cluster, 2)
record = get_json(cluster, "/v1/rounds/2")
delay_ms = record["closed_at_ms"] - record["due_at_ms"]
exit_with_result(delay_ms > MAX_DELAY_MS, f"round 2 closed {delay_ms} ms after its deadline")
