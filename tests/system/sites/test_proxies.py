"""Sites behind forward proxies and reverse proxies."""

import asyncio
import codecs
import contextlib
import os
import re
import time

import pytest

import moefed
from system.harness import Cluster, ForwardProxy, create_random_tensors, start_nginx


def test_appended_authority_with_byte_order_mark_is_trusted():
    """Regression: a certificate that was saved with a byte order mark and appended to `ca_file` is silently ignored.

    The site guide tells a site behind a TLS-inspecting proxy to add its authority to that file.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    ca_path = cluster.directory / "sites" / "ca.pem"
    certificates = [(cluster.directory / "nodes/n0/peer-ca.pem").read_bytes(), codecs.BOM_UTF8 + ca_path.read_bytes()]
    ca_path.write_bytes(b"".join(certificates))
    result = cluster.sync_site(0, "--timeout", "5s")
    assert "UnknownIssuer" not in result.text, f"with the issuer in ca_file, sync gave {result.stdout.strip()}"


def test_site_fails_over_from_proxy_that_answers_not_found():
    """Regression: a reverse proxy that answers 404 fails the command, although the kit's other address works.

    Some proxies answer 404 while they have no route to a backend.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    port, _ = start_nginx(cluster, server_directives=f"return {404};")
    addresses, kit_path, errors = (
        [f"127.0.0.1:{port}", f"127.0.0.1:{cluster.get_node('n0').api_port}"],
        cluster.get_kit(0),
        [],
    )
    cluster.set_kit_address(0, port)
    # A kit always begins at the same index of its addresses, so both orders are tested.
    for ordered_addresses in (addresses, addresses[::-1]):
        kit_path.write_text(re.sub(r"addresses = \[[^]]*\]", f"addresses = {ordered_addresses}", kit_path.read_text()))
        if (result := cluster.sync_site(0, "--timeout", "20s")).returncode:
            errors.append(result.json["error"][:80])
    assert not errors, f"{len(errors)} of 2 syncs failed instead of failing over: {errors}"


class StallingProxy(ForwardProxy):
    generation = 0

    async def copy_stream(self, reader, writer, is_upload):
        generation = self.generation
        try:
            while data := await reader.read(65536):
                if generation == self.generation:
                    writer.write(data)
                    await writer.drain()
        except OSError:
            pass
        if generation == self.generation:
            writer.close()


def test_site_replaces_stalled_tunnels():
    """Regression: after a proxy's existing tunnels stall, an open site cannot upload, although new tunnels work.

    The tunnels stop forwarding without closing, as when a firewall behind the proxy loses its state. The site must
    replace its connections within 45 s, as 0.3.0 does.
    """
    cluster, proxy = Cluster(create_random_tensors(0, shape=(512, 512)), site_count=2), StallingProxy()
    os.environ.update(proxy.environment)
    tokens = dict.fromkeys(range(4), 100)
    with moefed.Site(cluster.get_kit(0)) as site:
        for version in range(3):
            site.submit(site.sync().version, create_random_tensors(version + 1, shape=(512, 512)), tokens)
            cluster.close_round()
        version = site.sync().version
        proxy.generation += 1
        start_time = time.monotonic()
        upload = site.submit_in_background(version, create_random_tensors(9, shape=(512, 512)), tokens)
        outcome = upload.wait().status if upload.is_done(45) else "still uploading"
    assert outcome == "accepted", f"after {time.monotonic() - start_time:.0f} s the submission is {outcome}"


class UploadStallingProxy(ForwardProxy):
    """While `is_armed`, each tunnel stops forwarding after 100 kB of uploads, until `stall_count` have stopped."""

    is_armed, stall_count = False, 2

    async def copy_stream(self, reader, writer, is_upload):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                byte_count += len(data) * (is_upload and self.is_armed)
                if byte_count > 100_000 and self.stall_count > 0:
                    self.stall_count -= 1
                    await asyncio.Event().wait()
                writer.write(data)
                await writer.drain()
        writer.close()


@pytest.mark.parametrize("has_one_address", [False, True])
def test_upload_leaves_a_stalled_tunnel(has_one_address):
    """Regression: a proxy stalls only an upload's connection, and the upload waits for its ping timeout of 255 s."""
    cluster = Cluster(create_random_tensors(0, shape=(512, 512)), site_count=2)
    proxy = UploadStallingProxy()
    if has_one_address:
        cluster.set_kit_address(0, cluster.nodes[0].api_port)
    os.environ.update(proxy.environment)
    tokens = dict.fromkeys(range(4), 100)
    with moefed.Site(cluster.get_kit(0)) as site:
        site.submit(site.sync().version, create_random_tensors(1, shape=(512, 512)), tokens)
        cluster.close_round()
        version, proxy.is_armed, start_time = site.sync().version, True, time.monotonic()
        upload = site.submit_in_background(version, create_random_tensors(2, shape=(512, 512)), tokens)
        outcome = upload.wait().status if upload.is_done(30) else "still uploading"
    print(f"the upload took {time.monotonic() - start_time:.1f} s")
    assert (outcome, proxy.stall_count) == ("accepted", 0)
