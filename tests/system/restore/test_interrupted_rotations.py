"""Interrupted rotations."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import tomllib

import pytest

from system.harness import BINARY, Cluster, start_proxy, wait_until
from system.restore.steps import replace_machines


def test_restore_succeeds_after_a_rotation_of_operator_lost_its_response():
    """The empty nodes accept only the pending token."""
    cluster = Cluster()
    cluster.run_command("backup", "create", "backup", check=True)
    environment = start_proxy((cluster.directory / "authority/rotations/operator").exists)
    cluster.run_command("account", "rotate-token", "operator", "--timeout", "3s", environment=environment)
    assert cluster.run_command("account", "list").returncode == 3
    time.sleep(1)
    cluster.wipe_nodes()
    cluster.run_command("account", "rotate-token", "operator", "--timeout", "3s")
    assert cluster.request_json("backup", "restore", "backup", "--timeout", "15s")["is_caller_token_replaced"]
    cluster.request_json("backup", "confirm")


def test_second_init_succeeds_after_a_rotation_of_operator_lost_its_response():
    """The cluster is created on new machines."""
    cluster = Cluster()
    cluster.wait_until_ready()
    environment = start_proxy(lambda: cluster.run_command("account", "list").returncode != 0)
    cluster.run_command("account", "rotate-token", "operator", "--timeout", "10s", environment=environment)
    replace_machines(cluster)
    result = cluster.run_command("cluster", "init", "--model", "model.safetensors", "--timeout", "20s")
    assert result.returncode == 0, f"`cluster init` on empty nodes exits with {result.returncode}"


def test_rotation_of_operator_resumes_after_a_lost_response():
    """Only the pending token is valid by then."""
    cluster = Cluster()
    cluster.wait_until_ready()
    failure_times = []

    def is_link_down():
        if not failure_times and cluster.run_command("account", "list").returncode:
            failure_times.append(time.monotonic())
        return bool(failure_times) and time.monotonic() < failure_times[0] + 1

    cluster.run_command("account", "rotate-token", "operator", environment=start_proxy(is_link_down))
    cluster.run_command("account", "rotate-token", "operator")
    result = cluster.run_command("account", "list")
    assert not result.returncode, (
        f"after the repeated rotation, a command with admin.toml exits with {result.returncode}"
    )


def test_rotation_reinstates_an_account_whose_pending_token_was_revoked():
    """The first rotation lost its response."""
    cluster = Cluster()
    cluster.wait_until_ready()
    environment = start_proxy(lambda: cluster.request_json("actions")["actions"])
    cluster.run_command("account", "rotate-token", "s0", "--timeout", "5s", environment=environment)
    cluster.run_command("account", "revoke", "s0", check=True)
    for _ in range(2):
        result = cluster.run_command("account", "rotate-token", "s0")
    assert not result.returncode, f"the rotation that should reinstate s0 exits with {result.returncode}"


def test_rotation_invalidates_the_token_of_an_interrupted_one():
    """That token has been in use."""
    cluster = Cluster()
    config_path = cluster.directory / "admin.toml"
    environment = start_proxy((cluster.directory / "authority/rotations/operator").exists)
    rotation = cluster.run_command("account", "rotate-token", "operator", "--timeout", "3s", environment=environment)
    assert "authority/rotations/operator" in rotation.text
    assert cluster.run_command("account", "list").returncode == 3, "the rotation did not take effect"
    config, token = config_path.read_text(), (cluster.directory / "authority/rotations/operator").read_text()
    config_path.write_text(config.replace(tomllib.loads(config)["operator_token"], token))
    cluster.run_command("account", "list", check=True)

    (cluster.directory / "leaked.toml").write_text(config_path.read_text())
    cluster.run_command("account", "rotate-token", "operator", check=True)
    result = cluster.run_command("account", "revoke", "s0", "--config", "leaked.toml")
    assert result.returncode != 0, f"an action with the token from before the rotation exits with {result.returncode}"


def test_restore_keeps_the_token_of_a_repeated_rotation():
    """The first attempt got no response, and the backup follows its repetition."""
    cluster = Cluster()
    listener = socket.create_server(("127.0.0.1", 0))

    def has_pending_token():
        return (cluster.directory / "authority/rotations/s0").exists()

    def relay_bytes(source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not has_pending_token():
                destination.sendall(data)

    def serve_connections():
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError, IndexError):
                server = socket.create_connection(("127.0.0.1", int(client.recv(65536).split()[1].rsplit(b":", 1)[1])))
                client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                for streams in [(client, server), (server, client)]:
                    threading.Thread(target=relay_bytes, args=streams, daemon=True).start()

    threading.Thread(target=serve_connections, daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    environment = os.environ | {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}
    process = subprocess.Popen([BINARY, "account", "rotate-token", "s0"], cwd=cluster.directory, env=environment)
    wait_until(has_pending_token)
    process.send_signal(signal.SIGTERM)
    process.wait()
    cluster.run_command("account", "rotate-token", "s0", check=True)
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", check=True)
    cluster.request_json("backup", "confirm")
    submission = cluster.sync_and_submit(0)
    assert submission.returncode == 0, f"a submission with the current kit exits with {submission.returncode}"


ATTEMPT_COUNT = 5


def test_cluster_resumes_after_a_power_loss_directly_after_a_rotation():
    """The rotation is of the operator's own token."""

    def resume_cluster():
        result = cluster.run_command("cluster", "resume", "--no-disk-was-restored", "--timeout", "5s")
        return result.returncode == 0 and cluster.run_command("account", "list", "--timeout", "5s").returncode == 0

    cluster = Cluster()
    cluster.run_round(cluster.open_sites(2))
    for _ in range(ATTEMPT_COUNT):
        cluster.wait_until_ready()
        cluster.run_command("account", "rotate-token", "operator", check=True)
        cluster.stop_nodes()
        cluster.start_nodes("n0", "n1")
        try:
            wait_until(resume_cluster, 20)
        except TimeoutError:
            assert not cluster.list_exited_nodes()
            pytest.fail("the only valid operator token cannot resume the cluster")
        cluster.start_nodes("n2")
