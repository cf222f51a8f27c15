"""Fencing."""

import contextlib
import ctypes
import http.client
import json
import re
import shutil
import signal
import ssl
import time
import tomllib

import pytest

from system.harness import ApiCluster, Cluster, Node, expect_failure, run_shell, wait_until
from system.restore.steps import replace_machines


def test_emptied_member_does_not_join_the_cluster_from_before_a_restore():
    """The restored cluster still exists."""
    cluster = Cluster()
    data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"

    def install_old_disk(name):
        shutil.rmtree(data_directory / name)
        (old_directory / name).rename(data_directory / name)

    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    data_directory.rename(old_directory)
    cluster.start_nodes()
    restored_version = cluster.request_json("backup", "restore", "backup")["version"]
    cluster.request_json("backup", "confirm")
    cluster.wait_until_ready()
    cluster.stop_nodes("n2")
    install_old_disk("n2")
    cluster.start_nodes("n2")
    wait_until(lambda: list((data_directory / "n2/data").glob("superseded-*")))
    cluster.wait_until_ready()

    cluster.create_node()
    cluster.create_node()
    cluster.start_nodes("n3", "n4")
    for command, name in [("add-node", "n3"), ("add-node", "n4"), ("drain-node", "n0"), ("drain-node", "n1")]:
        cluster.run_command("cluster", command, name, check=True)
    wait_until(lambda: all(not it["is_voter"] and not it["stripe_count"] for it in cluster.get_status()["nodes"][:2]))
    cluster.wait_until_ready()
    cluster.stop_nodes("n0", "n1", "n2")
    for name in ("n3", "n4"):
        cluster.get_node(name).process.send_signal(signal.SIGSTOP)
    for name in ("n0", "n1"):
        install_old_disk(name)
        cluster.start_nodes(name)
    for name in ("ledger", "store"):
        shutil.rmtree(data_directory / "n2/data" / name)
    cluster.start_nodes("n2")
    time.sleep(6)
    result = cluster.sync_and_submit(0)
    for name in ("n3", "n4"):
        cluster.get_node(name).process.send_signal(signal.SIGCONT)
    assert result.returncode != 0, f"after the restore as version {restored_version}, a site gets {result.stdout}"


def test_former_nodes_stay_fenced_after_a_failed_write_of_their_marker():
    """They restart after the write has failed once."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes()
    former_names, old_kit = cluster.node_names, cluster.get_kit(0).read_text()
    ledger_directories = [cluster.directory / "data" / name / "data" / "ledger" for name in former_names]
    replace_machines(cluster)
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")

    temporary_paths = [directory / "replaced.tmp" for directory in ledger_directories]
    for path in temporary_paths:
        path.mkdir()
    cluster.start_nodes(*former_names)
    log_paths = [cluster.directory / f"{name}.log" for name in former_names]
    wait_until(lambda: all("no longer serves" in path.read_text() for path in log_paths), 60)
    time.sleep(1)
    for path in temporary_paths:
        path.rmdir()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: all((directory / "replaced").exists() for directory in ledger_directories))

    cluster.stop_nodes()
    cluster.start_nodes(*former_names)
    cluster.get_kit(0).write_text(old_kit)
    result = cluster.sync_and_submit(0)
    assert result.returncode == 0 or "was restored on other nodes" in result.text, result.text
    assert result.returncode != 0, f"the former nodes' response: {result.text}"


def test_node_with_a_damaged_ledger_rejoins_after_a_restore_is_undone():
    """It had moved its old disk aside."""
    cluster = Cluster()
    data, old_data = cluster.directory / "data", cluster.directory / "old-data"
    cluster.run_command("backup", "create", "backup", check=True)
    assert cluster.sync_and_submit(0).returncode == 0
    last_version = cluster.close_round()
    cluster.stop_nodes()
    data.rename(old_data)
    cluster.start_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    cluster.wait_until_ready()
    cluster.stop_nodes("n2")
    shutil.rmtree(data / "n2")
    (old_data / "n2").rename(data / "n2")
    cluster.start_nodes("n2")
    [superseded_directory] = wait_until(lambda: list((data / "n2/data").glob("superseded-*")))
    cluster.wait_until_ready()

    cluster.stop_nodes()
    for name in ("n0", "n1"):
        shutil.rmtree(data / name)
        (old_data / name).rename(data / name)
    for name in ("ledger", "store"):
        shutil.rmtree(data / "n2/data" / name)
        (superseded_directory / name).rename(data / "n2/data" / name)
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert cluster.sync_and_submit(1).returncode == 0
    assert cluster.close_round() == last_version + 1

    cluster.stop_nodes("n2")
    (data / "n2/data/ledger").rename(cluster.directory / "damaged-ledger")
    cluster.start_nodes("n2")
    try:
        cluster.wait_until_ready()
    except TimeoutError:
        cluster.run_command("status")
        print("".join((cluster.directory / "n2.log").read_text().splitlines(keepends=True)[-5:]))
        pytest.fail("n2 has not rejoined its cluster after 60 s")


def test_emptied_member_serves_after_a_second_restore_is_undone():
    """It has joined the cluster of the first restore."""
    cluster = Cluster()
    data_directory = cluster.directory / "data"
    cluster.run_command("backup", "create", "backup", check=True)
    for name in ("created-data", "restored-data"):
        cluster.stop_nodes()
        data_directory.rename(cluster.directory / name)
        cluster.start_nodes()
        cluster.run_command("backup", "restore", "backup", check=True)
        cluster.request_json("backup", "confirm")
        cluster.wait_until_ready()
    cluster.stop_nodes("n2")
    shutil.rmtree(data_directory / "n2")
    (cluster.directory / "created-data" / "n2").rename(data_directory / "n2")
    cluster.start_nodes("n2")
    wait_until(lambda: list((data_directory / "n2/data").glob("superseded-*")))
    cluster.wait_until_ready()

    cluster.stop_nodes()
    for name in ("n0", "n1"):
        shutil.rmtree(data_directory / name)
        (cluster.directory / "restored-data" / name).rename(data_directory / name)
    for name in ("ledger", "store"):
        shutil.rmtree(data_directory / "n2/data" / name)
    cluster.start_nodes()
    timed_out = False
    try:
        cluster.wait_until_ready()
    except TimeoutError:
        timed_out = True

    kit = cluster.get_kit(0)
    addresses = f'addresses = ["127.0.0.1:{cluster.get_node("n2").api_port}"]'
    kit.write_text(re.sub(r"addresses = \[.*?\]", addresses, kit.read_text(), flags=re.DOTALL))
    result = cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", kit, "--timeout", "10s")
    status = cluster.get_status()
    ready_names = [node["name"] for node in status["nodes"] if node["ready"]]
    with expect_failure("YE1"):
        assert not timed_out and not result.returncode, (
            f"the wait for readiness {'timed out' if timed_out else 'succeeded'}, the ready nodes are"
            f" {ready_names}, and a "
            f"sync through n2 exits with {result.returncode}; problems: {status['problems']}"
        )


def test_next_study_refuses_the_certificate_of_a_removed_node():
    """The node was removed in the previous study."""
    cluster = Cluster(node_count=4)
    cluster.wait_until_ready()
    node_directory = cluster.directory / "nodes" / "n3"
    files = tomllib.loads((node_directory / "node.toml").read_text())["peer_certificate"]
    context = ssl.create_default_context(cafile=node_directory / "peer-ca.pem")
    context.load_cert_chain(node_directory / files["certificate_file"], node_directory / files["key_file"])

    def send_peer_request():
        """Sends the ping of a node with an empty data directory, with the certificate of n3."""
        connection = http.client.HTTPSConnection(
            "127.0.0.1", cluster.get_node("n0").peer_port, context=context, timeout=5
        )
        try:
            connection.request("POST", "/peer/node/ping", b"\xc0", {"moefed-incarnation": "none"})
            response = connection.getresponse()
            return response.status, response.read()[:200]
        except OSError as error:
            return 403, repr(error)

    cluster.run_command("cluster", "remove-node", "n3", check=True)
    wait_until(lambda: len(cluster.get_status()["nodes"]) == 3, 60)
    cluster.stop_nodes("n3")
    cluster.nodes = cluster.nodes[:3]
    cluster.provision_nodes()
    wait_until(lambda: send_peer_request()[0] == 403)
    print("before:", send_peer_request())
    cluster.start_next_study()
    cluster.wait_until_ready()
    time.sleep(2)
    status, body = send_peer_request()
    assert status == 403, f"the removed node's request gets status {status}: {body}"


CLONE_NEWNET = 0x40000000


def test_replaced_nodes_acknowledge_nothing_when_they_return():
    """They return with their disks."""
    cluster = ApiCluster(site_count=12, expert_count=2, expert_bytes=4096)
    old_nodes, old_kit = cluster.nodes, cluster.directory / "sites/s1-old.toml"
    shutil.copy(cluster.get_kit("s1"), old_kit)
    version = cluster.publish_round([0, 1])
    assert cluster.sync_with_cli("s1", old_kit)[0] == 0
    cluster.request_json("backup", "create", "backups/first")
    cluster.stop_nodes()
    cluster.nodes = [Node(cluster, index) for index in range(3, 6)]
    cluster.provision_nodes()
    cluster.start_nodes()
    print("restore:", cluster.request_json("backup", "restore", "backups/first"))
    cluster.request_json("backup", "confirm")
    cluster.publish_round([0, 1])
    cluster.request_json("study", "finish")
    cluster.request_json("backup", "create", "backups/final")
    cluster.wipe_nodes()
    cluster.request_json("study", "start", "--after", "backups/final", "--model", "model.safetensors")
    for node in old_nodes:
        node.start_process()
    time.sleep(8)
    exit_status, receipt = cluster.submit_with_cli("s1", version, old_kit)
    print("site submit:", exit_status, receipt)
    assert exit_status != 0 or '"accepted"' not in json.dumps(receipt), (
        f"`site submit` for base {version}, which precedes the restore, exited with {exit_status}"
    )


def test_replaced_nodes_that_were_never_reached_acknowledge_nothing():
    """The site has its old kit."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=4096)
    old_nodes, old_kit = cluster.nodes, cluster.directory / "sites/s1-old.toml"
    shutil.copy(cluster.get_kit("s1"), old_kit)
    version = cluster.publish_round([0, 1], timeout=120)
    assert cluster.sync_with_cli("s1", old_kit, timeout=50)[0] == 0
    cluster.request_json("backup", "create", "backups/first")
    cluster.stop_nodes()
    cluster.nodes = [Node(cluster, index) for index in range(3, 6)]
    cluster.provision_nodes()
    cluster.start_nodes()
    print("restore:", cluster.request_json("backup", "restore", "backups/first"))
    cluster.request_json("backup", "confirm")
    cluster.publish_round([0, 1], timeout=120)
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    run_shell("ip link set lo up")
    for node in old_nodes:
        node.start_process()
    time.sleep(8)
    exit_status, receipt = cluster.submit_with_cli("s1", version, old_kit, timeout=15)
    print("site submit:", exit_status, receipt)
    with expect_failure("N1b"):
        assert exit_status != 0 or '"accepted"' not in json.dumps(receipt), (
            f"`site submit` for base {version}, which precedes the restore, exited with {exit_status}"
        )
