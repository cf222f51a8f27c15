"""Passes files between the machines of a run over plain HTTP, and measures their links. For test networks only."""

import http.server
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

LINK_TEST_SECONDS = 2
BLOCK = bytes(1 << 20)


class Exchange(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, port):
        super().__init__(("", port), Handler)
        self.port, self.files, self.sent_bytes = port, {}, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_for_file(self, host, name, timeout_seconds=3600):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with suppress(OSError), urllib.request.urlopen(f"http://{host}:{self.port}/{name}", timeout=60) as response:
                return response.read()
            time.sleep(0.2)
        raise TimeoutError(f"{host} did not provide {name} within {timeout_seconds} s")

    def wait_for_files(self, hosts, name):
        with ThreadPoolExecutor(len(hosts)) as executor:
            return list(executor.map(lambda host: self.wait_for_file(host, name, 300), hosts))

    def receive_zeros(self, host, end_time):
        byte_count, buffer = 0, bytearray(len(BLOCK))
        with socket.create_connection((host, self.port)) as connection:
            connection.sendall(b"GET /zeros HTTP/1.0\r\n\r\n")
            while time.time() < end_time:
                byte_count += connection.recv_into(buffer)
        return byte_count

    def measure_link(self, source_hosts, start_time):
        """Downloads from `source_hosts` at the Unix time `start_time`. Returns the MB/s received and sent meanwhile."""
        time.sleep(max(0, start_time - time.time()))
        self.sent_bytes, end_time = 0, start_time + LINK_TEST_SECONDS
        with ThreadPoolExecutor(len(source_hosts) + 1) as executor:
            received_bytes = sum(executor.map(lambda host: self.receive_zeros(host, end_time), source_hosts))
        time.sleep(max(0, end_time - time.time()))
        return [round(byte_count / LINK_TEST_SECONDS / 1e6, 1) for byte_count in (received_bytes, self.sent_bytes)]


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        name, deadline = self.path[1:], time.monotonic() + 30
        while name != "zeros" and name not in self.server.files and time.monotonic() < deadline:
            time.sleep(0.1)
        with suppress(OSError):
            self.send_response(200 if name == "zeros" or name in self.server.files else 404)
            self.end_headers()
            while name == "zeros":
                self.wfile.write(BLOCK)
                self.server.sent_bytes += len(BLOCK)
            self.wfile.write(self.server.files.get(name, b""))

    def log_message(self, *arguments):
        pass
