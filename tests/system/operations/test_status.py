"""What the status reports during faults."""

import json
import re
import socket
import subprocess
import time

from system.harness import (
    BINARY,
    ApiCluster,
    Cluster,
    create_constant_tensors,
    create_directory,
    expect_failure,
    measure_wait,
    run_command,
    run_shell,
    wait_until,
)
from system.harness.constant_submissions import TIMEOUT_SECONDS, create_submission, get_json


def test_status_reports_rounds_blocked_by_down_and_read_only_replicas():
    """Regression: the status says that rounds continue while a down and a read-only replica block them.

    The `store/` of one node of three becomes read-only, and another node crashes.
    """
    directory = create_directory()
    cluster = ApiCluster(directory=directory, expert_count=2)
    crashed_node, _, faulty_node = cluster.nodes
    store_directory = faulty_node.data_directory / "store"
    run_shell(f"mount --bind -o ro {store_directory} {store_directory}")
    cluster.publish_round([0])
    crashed_node.kill_process()
    receipt = cluster.submit_deltas("s1", [0], timeout=8)
    cluster.run_command("status", timeout=30)
    claims = [problem for problem in cluster.get_status()["problems"] if "Rounds continue" in problem]
    assert "error" not in receipt or not claims, (
        f"a submission gets {receipt.get('status', receipt)}, and the status says {claims}"
    )


STALL_THRESHOLD_SECONDS = 60


def test_node_failure_marks_no_site_as_stalled():
    """Regression: a site is shown as `stalled`, which means 60 s without a request, as soon as the node that it uploads
    to fails.
    """
    cluster = ApiCluster(site_count=1, expert_count=2, expert_bytes=4096)
    leader = cluster.get_leader()
    followers = [node for node in cluster.nodes if node is not leader]
    manifest, _ = create_submission(cluster, "s0", 0)
    start_time = time.monotonic()
    assert measure_wait(
        lambda: cluster.send_request(followers[0], "POST", "/v1/submissions", "s0", manifest)[0] == 200, TIMEOUT_SECONDS
    )
    followers[0].kill_process()
    state = get_json(cluster, "/v1/rounds/1/activity")["sites"][0]["state"]
    elapsed_seconds = time.monotonic() - start_time
    assert state != "stalled" or elapsed_seconds >= STALL_THRESHOLD_SECONDS, (
        f"the site's state is {state}, {elapsed_seconds:.1f} s after its begin request"
    )


OPTIONS = "--workload meridale --nodes 3 --sites 6 --experts 16 --expert-bytes 80000 --no-training --rounds 2"


def test_end_of_simulation_differs_from_outage():
    """Known issue: the dashboard cannot distinguish the end of a successful `moefed simulate` from an outage.

    `listMessages` in diagnosis.js reports a failure unless the last status that it received has paused rounds.
    """
    directory, last_status = create_directory() / "simulation", None
    command = [BINARY, "simulate", *OPTIONS.split(), "--round-duration", "4s", "--data-dir", directory]
    with subprocess.Popen(command) as process:
        while process.poll() is None:
            result = run_command("status", "--json", "--timeout", "2s", "--config", directory / "admin.toml")
            if "remaining_ms" in (status := json.loads(result.stdout or "{}")):
                last_status = status
    assert process.returncode == 0 and last_status, f"returncode is {process.returncode}, last_status is {last_status}"
    with expect_failure("U10b"):
        assert last_status["remaining_ms"] is None, f"the last remaining_ms is {last_status['remaining_ms']}"


def test_status_recommends_only_retained_version():
    """Regression: the version that `moefed status` names to undo a merged outlier is released while the status still
    names it.
    """
    cluster = Cluster(site_count=6)
    *sites, faulty_site = cluster.open_sites(6)
    cluster.run_round(sites[:1], delta=0.001)
    faulty_site.submit(faulty_site.sync().version, create_constant_tensors(10.0), tokens=dict.fromkeys(range(4), 100))
    for _ in range(4):
        cluster.run_round(sites, delta=0.001)
    [version] = re.findall(r"moefed model revert --version (\d+)", cluster.run_command("status").text)
    result = cluster.run_command("model", "revert", "--version", version)
    assert not result.returncode, f"the recommended revert to version {version} exits with {result.returncode}"


def test_status_before_initialization_shows_no_drain_and_no_upgrade():
    cluster = Cluster()
    cluster.wipe_nodes()
    cluster.stop_nodes("n2")
    wait_until(lambda: sum(node["is_reachable"] for node in cluster.get_status()["nodes"]) == 2)
    text = cluster.run_command("status").text
    assert "create the cluster" in text and "draining" not in text and "Upgrade" not in text


def test_error_names_its_cause_once():
    cluster = Cluster()
    node = cluster.nodes[0]
    cluster.stop_nodes(node.name)
    with socket.create_server(("127.0.0.1", node.api_port)):
        assert cluster.run_command("node", "--config", node.config_path).text.count("Address already in use") == 1


def test_actions_name_only_the_changed_settings():
    cluster = Cluster()
    for options in ["--retained-rounds=9"], ["--site-token-cap=10"]:
        cluster.request_json("settings", "set", *options)
    actions = re.findall(r"operator +(set .*)", cluster.run_command("actions").text)
    assert actions == ["set retained_rounds=9", "set site_token_cap=10"]
