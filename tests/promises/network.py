"""TCP relays in front of the nodes' ports, which implement partitions and rate limits without privileges.

A blocked connection stays open and carries nothing, as if its packets were dropped. Its bytes arrive after the
partition ends. The relays run in a child process, so that the sites' threads cannot delay unblocked connections.
"""

import asyncio
import contextlib
import json
import resource
import socket
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

# From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_BITS = 0xFFFFFFFF
INODE_OFFSET = 84
MAX_READ_BYTES = 1 << 18


def get_socket_inode(local_address, remote_address):
    """Return the inode of one TCP socket, or 0 if it is closed. Reading /proc/net/tcp instead is slow and racy."""
    (local_host, local_port), (remote_host, remote_port) = local_address, remote_address
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, ALL_BITS)
    request += struct.pack("!HH16s16s", local_port, remote_port, *map(socket.inet_aton, (local_host, remote_host)))
    request += struct.pack("=III", 0, ALL_BITS, ALL_BITS)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0) + request)
        response = netlink.recv(4096)
    is_found = struct.unpack_from("=H", response, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", response, INODE_OFFSET)[0] if is_found else 0


class RateLimit:
    """One rate for all peer connections of a node. They take turns of at most 10 ms, so none is silent for long."""

    def __init__(self, node, bytes_per_second):
        self.node, self.bytes_per_second = node, bytes_per_second
        self.turn_bytes = bytes_per_second // 100
        self.next_turn_time = 0

    async def wait_for_turn(self, byte_count):
        now = time.monotonic()
        self.next_turn_time = max(self.next_turn_time, now) + byte_count / self.bytes_per_second
        await asyncio.sleep(self.next_turn_time - now)


class Relays:
    """The child process. It applies one JSON line of its standard input at a time, and exits at the end of it."""

    def __init__(self):
        self.blocked_links, self.process_ids, self.socket_owners = [], {}, {}
        self.links_changed = asyncio.Event()
        self.rate_limit = None
        self.received_bytes = Counter()

    def find_source(self, writer):
        """Return the name of the node that opened the connection, or None if it has closed its socket."""
        inode = get_socket_inode(writer.get_extra_info("peername"), writer.get_extra_info("sockname"))
        link = f"socket:[{inode}]"
        if inode and link not in self.socket_owners:
            for name, process_id in self.process_ids.items():
                for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
                    with contextlib.suppress(FileNotFoundError):
                        self.socket_owners[str(descriptor.readlink())] = name
        return self.socket_owners.get(link)

    async def relay_connection(self, target, address, source_reader, source_writer):
        source, source_lookup_limit = None, None

        def get_rate_limit():
            nonlocal source, source_lookup_limit
            if self.rate_limit and not source and source_lookup_limit is not self.rate_limit:
                source, source_lookup_limit = self.find_source(source_writer), self.rate_limit
            return self.rate_limit if self.rate_limit and self.rate_limit.node in (source, target) else None

        async def wait_until_unblocked():
            nonlocal source
            while self.blocked_links:
                if not (source := source or self.find_source(source_writer)):
                    raise ConnectionResetError
                if [source, target] not in self.blocked_links:
                    return
                await self.links_changed.wait()

        async def copy_bytes(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while data := await reader.read(MAX_READ_BYTES):
                    if reader is source_reader:
                        self.received_bytes[target] += len(data)
                    await wait_until_unblocked()
                    while data and (rate_limit := get_rate_limit()):
                        part, data = data[: rate_limit.turn_bytes], data[rate_limit.turn_bytes :]
                        await rate_limit.wait_for_turn(len(part))
                        writer.write(part)
                        await writer.drain()
                    writer.write(data)
                    await writer.drain()

        with contextlib.closing(source_writer), contextlib.suppress(OSError):
            await wait_until_unblocked()
            target_reader, target_writer = await asyncio.open_connection(*address)
            await asyncio.gather(copy_bytes(source_reader, target_writer), copy_bytes(target_reader, source_writer))

    async def add_relay(self, target, host, relay_port, target_port):
        await asyncio.start_server(
            lambda reader, writer: self.relay_connection(target, (host, target_port), reader, writer), host, relay_port
        )

    async def apply_updates(self):
        while line := await asyncio.to_thread(sys.stdin.readline):
            update = json.loads(line)
            if "relay" in update:
                await self.add_relay(*update["relay"])
            elif "rate_limit" in update:
                self.rate_limit = update["rate_limit"] and RateLimit(*update["rate_limit"])
                self.process_ids = update["process_ids"]
            elif "blocked_links" in update:
                self.blocked_links, self.process_ids = update["blocked_links"], update["process_ids"]
                self.links_changed.set()
                self.links_changed.clear()
            print(json.dumps(self.received_bytes), flush=True)


class RelayNetwork:
    def __init__(self):
        command = [sys.executable, "-I", __file__]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_update(self, **update):
        """Apply `update`, which may be empty, and return the bytes that each relay has received for its target."""
        print(json.dumps(update), file=self.process.stdin, flush=True)
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"the relay process exited while applying {update}")
        return Counter(json.loads(line))

    def stop_relays(self):
        self.process.kill()
        self.process.communicate()


if __name__ == "__main__":
    # Each retry of an isolated node holds a descriptor until the partition ends.
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    asyncio.run(Relays().apply_updates())
