"""A proxy that stalls a site's download, and a second site whose submissions keep the rounds closing."""

import asyncio
import contextlib
import os
import threading
import time

import numpy as np

import moefed
from system.harness.models import ClinicModel

STALL_AFTER_BYTES = 100_000
"""More than the gate and the manifests, and less than the experts of `create_model`."""


def create_model():
    return ClinicModel(hidden_width=4096)


class StallingProxy:
    """An HTTP CONNECT proxy for loopback ports, which every `Site` that is opened later uses."""

    def __init__(self):
        self._remaining_bytes, self._wait_for_end, self._is_forwarding = None, None, asyncio.Event()
        self._is_forwarding.set()
        self.has_stalled = False
        loop = asyncio.new_event_loop()
        self._server = loop.run_until_complete(asyncio.start_server(self._serve_connection, "127.0.0.1", 0))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        for name in ("NO_PROXY", "no_proxy", "https_proxy"):
            os.environ.pop(name, None)
        os.environ["HTTPS_PROXY"] = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def stall_next_download(self, wait_for_end):
        """After `STALL_AFTER_BYTES`, forward nothing until `wait_for_end()` returns."""
        self._remaining_bytes, self._wait_for_end = STALL_AFTER_BYTES, wait_for_end

    async def _copy_stream(self, reader, writer, is_download):
        with contextlib.suppress(OSError):
            while data := await reader.read(16384):
                if is_download and self._wait_for_end is not None:
                    self._remaining_bytes -= len(data)
                    if self._remaining_bytes < 0:
                        wait_for_end, self._wait_for_end, self.has_stalled = self._wait_for_end, None, True
                        self._is_forwarding.clear()
                        await asyncio.to_thread(wait_for_end)
                        self._is_forwarding.set()
                await self._is_forwarding.wait()
                writer.write(data)
                await writer.drain()
        writer.close()

    async def _serve_connection(self, reader, writer):
        try:
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
        except (OSError, asyncio.IncompleteReadError):
            return writer.close()
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        await asyncio.gather(
            self._copy_stream(reader, node_writer, False), self._copy_stream(node_reader, writer, True)
        )


@contextlib.contextmanager
def run_punctual_site(config_path):
    """Yield a `public` site that changes every expert in every round."""
    config_path.write_text(config_path.read_text().replace('"differential"', '"public"'))

    def submit_deltas():
        generator, min_version = np.random.default_rng(0), 0
        with contextlib.suppress(moefed.MoefedError):
            while True:
                snapshot, experts = site.sync(min_version=min_version), range(len(site.layout.experts))
                weights = snapshot.read_weights(experts)
                deltas = {name: generator.standard_normal(it.shape, "f4") / 200 for name, it in weights.items()}
                min_version = site.submit(snapshot.version, deltas, dict.fromkeys(experts, 100)).round or 0

    with moefed.Site(config_path) as site:
        threading.Thread(target=submit_deltas, daemon=True).start()
        yield site


def wait_for_remaining_share(site, min_version, remaining_share):
    """Return when `min_version` is published and `remaining_share` of the open round is left."""
    round_info = site.get_round(min_version)
    time.sleep(max(0, round_info.remaining_seconds - remaining_share * round_info.duration_seconds))
