"""Network faults and proxies, inside the test's own network namespace."""

import asyncio
import contextlib
import os
import socket
import subprocess
import threading
import tomllib

from system.harness.commands import allocate_ports, create_directory, run_shell
from system.harness.expectations import wait_until


def block_ports(ports, verdict="drop"):
    """Discards the packets of connections to `ports`, in the private network namespace."""
    assert os.getppid() == 1, "expected the private namespaces of a system test"
    port_set = "{" + ", ".join(map(str, ports)) + "}"
    rules = (
        f"table inet faults {{\n chain input {{\n type filter hook input priority 0;\n tcp dport {port_set} {verdict}\n"
    )
    rules += f" tcp sport {port_set} drop\n" * (verdict == "drop") + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def unblock_ports():
    run_shell("nft delete table inet faults")


def start_proxy(is_link_down):
    """Starts a CONNECT proxy to loopback ports, and returns the environment that selects it.

    It closes a connection instead of relaying bytes to the client while `is_link_down()` is true.
    """
    listener = socket.create_server(("127.0.0.1", allocate_ports(1)[0]))

    def relay_bytes(source, destination, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not (is_response and is_link_down()):
                destination.sendall(data)
        for stream in (source, destination):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def serve_connection(client):
        with client, contextlib.suppress(OSError, IndexError):
            port = int(client.recv(65536).split()[1].rsplit(b":", 1)[1])
            server = socket.create_connection(("127.0.0.1", port))
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=relay_bytes, args=(client, server, False), daemon=True).start()
            relay_bytes(server, client, True)

    def accept_connections():
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    return {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}


class ForwardProxy:
    """An HTTP CONNECT proxy for loopback addresses, which answers each CONNECT after `connect_delay_seconds`."""

    def __init__(self, connect_delay_seconds=0):
        self.connect_delay_seconds, self.uploaded_bytes, (self.port,) = connect_delay_seconds, 0, allocate_ports(1)
        self.environment = {"HTTPS_PROXY": f"http://127.0.0.1:{self.port}"}
        self.loop = asyncio.new_event_loop()
        self.server = self.loop.run_until_complete(asyncio.start_server(self.serve_connection, "127.0.0.1", self.port))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def copy_stream(self, reader, writer, is_upload):
        try:
            while data := await reader.read(65536):
                self.uploaded_bytes += len(data) * is_upload
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def serve_connection(self, reader, writer):
        try:
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
            await asyncio.sleep(self.connect_delay_seconds)
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        except (OSError, asyncio.IncompleteReadError):
            return writer.close()
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        await asyncio.gather(self.copy_stream(reader, node_writer, True), self.copy_stream(node_reader, writer, False))


def start_nginx(cluster, use_http2=True, server_directives=""):
    """Start nginx with the directives of deploy/nginx.conf in front of `cluster`, and return its port and process."""
    (port,), directory = allocate_ports(1), create_directory()
    node_config = tomllib.loads((cluster.directory / "nodes/n0/node.toml").read_text())["api_certificate"]
    certificate, key = (cluster.directory / "nodes/n0" / node_config[name] for name in ("certificate_file", "key_file"))
    upstreams = "".join(f"server 127.0.0.1:{node.api_port} max_fails=0;" for node in cluster.nodes)
    temporary_paths = "".join(
        f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"""{"user root;" * (os.getuid() == 0)} daemon off; master_process off; pid {directory}/pid;
        error_log {directory}/error.log;
        events {{}} http {{ access_log {directory}/access.log; {temporary_paths}
        upstream moefed {{ {upstreams} keepalive 64; }}
        server {{ listen 127.0.0.1:{port} ssl {"http2" * use_http2};
        ssl_certificate {certificate}; ssl_certificate_key {key};
        client_max_body_size 64m; http2_body_preread_size 1m; client_body_buffer_size 1m; {server_directives}
        location / {{ proxy_pass https://moefed; proxy_http_version 1.1; proxy_set_header Connection "";
        proxy_request_buffering off;
        proxy_max_temp_file_size 0; proxy_connect_timeout 1s; }} }} }}"""
    )
    process = subprocess.Popen(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
    process.directory = directory
    wait_until(lambda: (directory / "pid").exists(), interval=0.02)
    return port, process
