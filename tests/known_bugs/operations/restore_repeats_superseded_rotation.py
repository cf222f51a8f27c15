"""A restore applies an interrupted rotation although its repetition before the backup has replaced that token.

The first `rotate-token` stalls before its action reaches a node, and is interrupted. With --control it is omitted.
"""

import contextlib
import os
import signal
import socket
import subprocess
import threading

from harness import BINARY, IS_CONTROL, Cluster, report_result, wait_until

cluster = Cluster()
listener = socket.create_server(("127.0.0.1", 0))


def has_history_entry():
    return any(cluster.directory.glob("authority/history/*.json"))


def relay_bytes(source, destination):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not has_history_entry():
            destination.sendall(data)


def serve_connections():
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError, IndexError):
            server = socket.create_connection(("127.0.0.1", int(client.recv(65536).split()[1].rsplit(b":", 1)[1])))
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for streams in [(client, server), (server, client)]:
                threading.Thread(target=relay_bytes, args=streams, daemon=True).start()


if not IS_CONTROL:
    threading.Thread(target=serve_connections, daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    environment = os.environ | {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}
    process = subprocess.Popen([BINARY, "account", "rotate-token", "s0"], cwd=cluster.directory, env=environment)
    wait_until(has_history_entry)
    process.send_signal(signal.SIGTERM)
    process.wait()
cluster.print_command("account", "rotate-token", "s0", check=True)
assert cluster.submit_delta(0).returncode == 0
cluster.run_command("backup", "create", "backup", check=True)
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
submission = cluster.submit_delta(0)
report_result(submission.returncode != 0, f"a submission with the current kit exits with {submission.returncode}")
