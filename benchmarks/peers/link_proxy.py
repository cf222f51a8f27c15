"""A loopback TCP proxy that gives each site its link, with the model that `moefed simulate` uses.

Each direction is one FIFO queue for all the site's connections, followed by half the round trip. An idle link earns no
credit. Departure times are computed, not slept, so a late timer costs no throughput.

Usage: python -m peers.link_proxy SITE_INDEX...
"""

import asyncio
import contextlib
import math
import sys
import time

from peers.harness import PROXY_BASE_PORT, SERVER_PORT
from peers.workload import Link, load_run_workload

QUEUE_SECONDS = 0.05
PACKET_BYTES = 64 << 10
MAX_IN_FLIGHT_PACKET_COUNT = 1024


class Direction:
    def __init__(self, mbps: float | None, delay_seconds: float) -> None:
        self.bytes_per_second = math.inf if mbps is None else mbps * 1e6 / 8
        self.delay_seconds = delay_seconds
        self.last_departure = 0.0

    async def relay_packets(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Copies `reader` to `writer`, and closes `writer` after the last packet. An empty packet ends the stream."""
        packets: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_IN_FLIGHT_PACKET_COUNT)

        async def enqueue_packets() -> None:
            with contextlib.suppress(OSError):
                while packet := await reader.read(PACKET_BYTES):
                    start_time = max(self.last_departure, time.monotonic())
                    self.last_departure = start_time + len(packet) / self.bytes_per_second
                    await packets.put((self.last_departure + self.delay_seconds, packet))
                    await asyncio.sleep(self.last_departure - QUEUE_SECONDS - time.monotonic())
            await packets.put((0.0, b""))

        producer = asyncio.create_task(enqueue_packets())
        with contextlib.suppress(OSError):
            while (item := await packets.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])
                await writer.drain()
        producer.cancel()
        writer.close()


async def serve_link(port: int, link: Link) -> None:
    uplink, downlink = (Direction(mbps, link.rtt_ms / 2000) for mbps in (link.uplink_mbps, link.downlink_mbps))

    async def handle_connection(site_reader: asyncio.StreamReader, site_writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", SERVER_PORT)
        await asyncio.gather(
            uplink.relay_packets(site_reader, server_writer), downlink.relay_packets(server_reader, site_writer)
        )

    await (await asyncio.start_server(handle_connection, "127.0.0.1", port)).serve_forever()


async def serve_links(site_indexes: list[int]) -> None:
    links = load_run_workload().links
    await asyncio.gather(*(serve_link(PROXY_BASE_PORT + index, links[index]) for index in site_indexes))


if __name__ == "__main__":
    asyncio.run(serve_links([int(argument) for argument in sys.argv[1:]]))
