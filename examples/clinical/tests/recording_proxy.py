"""A TLS-terminating proxy on loopback that records every plaintext byte that its clients send.

It offers no ALPN protocol, so both sides speak HTTP/1.1, and no header is compressed.
"""

import asyncio
import contextlib
import io
import ssl
import subprocess
import threading
from dataclasses import dataclass
from http.client import parse_headers


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes


def create_server_context(certificate_path):
    """Write a self-signed certificate for 127.0.0.1 to `certificate_path`, and return a context that presents it."""
    key_path = certificate_path.with_suffix(".key")
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-days", "1", "-subj", "/CN=recording proxy"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run([*command, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    return context


async def copy_stream(reader, writer, recording):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            recording += data
            writer.write(data)
            await writer.drain()


class RecordingProxy:
    """Forwards to `upstream_address`. Clients connect to `address` and trust `certificate_path`."""

    def __init__(self, certificate_path, upstream_address, upstream_ca_path):
        self.certificate_path = certificate_path
        self.recordings = []
        """What the client sent on each connection."""
        self._upstream_host, self._upstream_port = upstream_address.rsplit(":", 1)
        self._upstream_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._upstream_context.load_verify_locations(upstream_ca_path)
        self._runner = asyncio.Runner()
        context = create_server_context(certificate_path)
        self._server = self._runner.run(asyncio.start_server(self._relay_connection, "127.0.0.1", 0, ssl=context))
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._loop = self._runner.get_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def close(self):
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._server.close()
        self._runner.close()

    async def _relay_connection(self, client_reader, client_writer):
        recording = bytearray()
        self.recordings.append(recording)
        node_reader, node_writer = await asyncio.open_connection(
            self._upstream_host, self._upstream_port, ssl=self._upstream_context
        )
        await asyncio.gather(
            copy_stream(client_reader, node_writer, recording), copy_stream(node_reader, client_writer, bytearray())
        )

    def parse_requests(self):
        requests = []
        for stream in map(io.BytesIO, self.recordings):
            while request_line := stream.readline():
                method, target, _ = request_line.decode().split()
                headers = parse_headers(stream)
                # Either header could split or hide a byte sequence in the recording.
                assert "transfer-encoding" not in headers and "content-encoding" not in headers, headers
                requests.append(Request(method, target, stream.read(int(headers.get("content-length", 0)))))
        return requests
