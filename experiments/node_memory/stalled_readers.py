"""Usage: stalled_readers.py BINARY DIRECTORY SITE_COUNT BYTES_PER_SECOND.

Starts three local nodes with 24 synthetic experts of 40 MB. For 50 s, each site downloads random stripes from the first
node at the given rate, or reads nothing if it is 0. One more site downloads at full speed. Prints that site's downloads
in each 10 s, and the node's peak resident set.
"""

import asyncio
import json
import random
import re
import resource
import shutil
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path

import numpy
from safetensors.numpy import save_file

DURATION_SECONDS = 50
READ_BYTES = 16 << 10


class Reader:
    def __init__(self, site_file: Path, address: str, context: ssl.SSLContext, bytes_per_second: float) -> None:
        self.token = tomllib.loads(site_file.read_text())["token"]
        self.address, self.context, self.bytes_per_second = address, context, bytes_per_second

    async def connect(self) -> None:
        host, port = self.address.split(":")
        connection = socket.socket()
        # Loopback would otherwise buffer a whole stripe, which a slow link does not.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        connection.connect((host, int(port)))
        self.input, self.output = await asyncio.open_connection(sock=connection, ssl=self.context, server_hostname=host)

    async def download(self, path: str) -> bytes | None:
        self.output.write(f"GET {path} HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {self.token}\r\n\r\n".encode())
        head = (await self.input.readuntil(b"\r\n\r\n")).decode()
        length = int(re.findall(r"content-length: (\d+)", head)[0])
        body = bytearray()
        while len(body) < length:
            if length > READ_BYTES and self.bytes_per_second < float("inf"):
                await asyncio.sleep(READ_BYTES / self.bytes_per_second if self.bytes_per_second else 3600)
            body += await self.input.readexactly(min(READ_BYTES, length - len(body)))
        return bytes(body) if head.startswith("HTTP/1.1 200") else None

    async def download_forever(self, paths: list[str], counts: Counter[int], started_at: float) -> None:
        while True:
            if await self.download(random.choice(paths)):
                counts[int(time.time() - started_at) // 10] += 1
            else:
                await asyncio.sleep(0.1)


async def run_readers(directory: Path, bytes_per_second: float) -> None:
    address = tomllib.loads((directory / "admin.toml").read_text())["connection"]["addresses"][0]
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    fast_file, *slow_files = sorted(directory.glob("sites/*.toml"))
    fast = Reader(fast_file, address, context, float("inf"))
    slow = [Reader(site_file, address, context, bytes_per_second) for site_file in slow_files]
    for reader in [*slow, fast]:
        await reader.connect()
    manifest = json.loads(await fast.download("/v1/versions/latest") or "")
    hashes = manifest["gate"] + [value for expert in manifest["experts"].values() for value in expert]
    paths = [f"/v1/weights/{stripe}/{value}" for stripe, value in enumerate(hashes)]
    fast_counts: Counter[int] = Counter()
    slow_counts: Counter[int] = Counter()
    started_at = time.time()
    readers = [*((reader, slow_counts) for reader in slow), (fast, fast_counts)]
    tasks = [asyncio.create_task(reader.download_forever(paths, counts, started_at)) for reader, counts in readers]
    await asyncio.sleep(DURATION_SECONDS)
    print("fast site:", [fast_counts[index] for index in range(DURATION_SECONDS // 10)], end="; ")
    print("slow sites:", slow_counts.total(), "failed:", sum(task.done() for task in tasks), end="; ")


def main() -> None:
    binary, directory, site_count = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory.mkdir()
    generator = numpy.random.default_rng(1)
    shapes = {f"experts.{index}.weight": 10_000_000 for index in range(24)} | {"gate.weight": 24}
    tensors = {name: 0.02 * generator.standard_normal(shape, numpy.float32) for name, shape in shapes.items()}
    save_file(tensors, directory / "model.safetensors")
    command = [binary, "cluster", "start", "--nodes", "3", "--sites", str(site_count + 1), "--json"]
    command += ["--data-dir", str(directory / "run"), "--model", str(directory / "model.safetensors")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as cluster:
        try:
            assert cluster.stdout and cluster.stdout.readline(), "the cluster did not start"
            time.sleep(6)
            asyncio.run(run_readers(directory / "run", float(sys.argv[4])))
            children = " ".join(path.read_text() for path in Path(f"/proc/{cluster.pid}/task").glob("*/children"))
            statuses = [Path(f"/proc/{pid}/status").read_text() for pid in children.split()]
            print("peak MB:", [int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) * 1024 // 10**6 for text in statuses])
        finally:
            cluster.terminate()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
