"""TCP relays in front of the nodes' peer ports, which implement partitions without privileges.

A blocked connection stays open and carries nothing, as if its packets were dropped. Its bytes arrive after the
partition ends. The node that opened a connection is identified through Linux's /proc.
"""

import asyncio
import contextlib
import threading
from pathlib import Path

POLL_SECONDS = 0.05


class PeerNetwork:
    def __init__(self, get_process_ids):
        self.get_process_ids = get_process_ids
        # Pairs of (connecting node, accepting node).
        self.blocked_links = frozenset()
        self.loop = asyncio.new_event_loop()
        self.servers = []
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()

    def add_relay(self, target, host, relay_port, target_port):
        async def accept_connection(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
                await self.relay_connection(target, (host, target_port), reader, writer)

        start = asyncio.start_server(accept_connection, host, relay_port)
        self.servers.append(asyncio.run_coroutine_threadsafe(start, self.loop).result())

    async def relay_connection(self, target, address, source_reader, source_writer):
        ports = [source_writer.get_extra_info(end)[1] for end in ("peername", "sockname")]
        source_lookup = None

        async def wait_until_unblocked():
            nonlocal source_lookup
            while sources := {source for source, blocked in self.blocked_links if blocked == target}:
                source_lookup = source_lookup or asyncio.create_task(asyncio.to_thread(self.find_source, *ports))
                source = await source_lookup
                if source is not None and source not in sources:
                    return
                await asyncio.sleep(POLL_SECONDS)

        async def copy_bytes(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    await wait_until_unblocked()
                    writer.write(data)
                    await writer.drain()

        await wait_until_unblocked()
        target_reader, target_writer = await asyncio.open_connection(*address)
        await asyncio.gather(copy_bytes(source_reader, target_writer), copy_bytes(target_reader, source_writer))

    def find_source(self, source_port, relay_port):
        """Return the name of the node that owns the socket, or None if the socket is closed."""
        sockets = {
            f"socket:[{fields[9]}]"
            for fields in map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
            if fields[1].endswith(f":{source_port:04X}") and fields[2].endswith(f":{relay_port:04X}")
        }
        for name, process_id in self.get_process_ids().items():
            with contextlib.suppress(OSError):
                for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if str(descriptor.readlink()) in sockets:
                            return name
        return None

    def stop_relays(self):
        async def cancel_tasks():
            for server in self.servers:
                server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

        asyncio.run_coroutine_threadsafe(cancel_tasks(), self.loop).result()
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()
