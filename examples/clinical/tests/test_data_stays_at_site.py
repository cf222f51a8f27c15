"""A marker in a site's notes, images, labels file and file names is in nothing that the site sends.

The search covers the plaintext of every request, and the deltas as the cluster decodes them. It finds copies of data.
"""

import base64
import contextlib
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest
import torch
from PIL import Image
from PIL.PngImagePlugin import PngInfo
from safetensors.torch import save_model

import moefed
from examples.clinical.encoders import encode_directory
from examples.clinical.model import ClinicalModel
from moefed.testing import LocalCluster
from public_site import write_public_site
from recording_proxy import RecordingProxy

# Every fourth byte is a digit, so that the marker is also a valid delta when it is read as f32.
MARKER = "mrn4zqx8kvj1wpd5"
ROUND_COUNT = 2
CASE_COUNT = 400


def list_marker_forms():
    forms = [text.encode(codec) for text in (MARKER, MARKER.upper()) for codec in ("ascii", "utf-16-le", "utf-16-be")]
    forms += [MARKER.encode().hex().encode(), MARKER.encode().hex().upper().encode()]
    # Base64 has three alignments, and its first and last characters depend on the neighbouring bytes.
    return forms + [base64.b64encode(bytes(offset) + MARKER.encode())[4:-4] for offset in range(3)]


def contains_marker(buffers):
    return any(form in buffer for buffer in buffers for form in list_marker_forms())


def write_marked_site(directory):
    write_public_site(directory, (CASE_COUNT // 2, CASE_COUNT // 2, 0))
    for path in sorted((directory / "notes").iterdir()):
        path.with_stem(f"{MARKER}-{path.stem}").write_text(f"Patient {MARKER}. {path.read_text()}")
        path.unlink()
    metadata = PngInfo()
    metadata.add_text("Patient", MARKER)
    for path in sorted((directory / "images").iterdir()):
        pixels = np.array(Image.open(path))
        pixels[0, : len(MARKER)] = list(MARKER.encode())
        Image.fromarray(pixels).save(path.with_stem(f"{MARKER}-{path.stem}"), pnginfo=metadata, compress_level=0)
        path.unlink()
    labels_path = directory / "labels.csv"
    labels_path.write_text(labels_path.read_text().replace("case-", f"{MARKER}-case-"))


@pytest.fixture
def cluster(tmp_path):
    torch.manual_seed(0)
    save_model(ClinicalModel(), model_path := tmp_path / "initial.safetensors")
    with LocalCluster(tmp_path / "cluster", model_path, site_count=1, options=["--backbone=shared"]) as cluster:
        yield cluster


def run_rounds(cluster, directory, round_count, options):
    command = [sys.executable, "-m", "examples.clinical.train_site", f"--config={cluster.get_site_config(0)}"]
    environment = os.environ | {"MOEFED_LAST_VERSION": str(round_count)}
    deadline = time.monotonic() + 300
    with subprocess.Popen([*command, directory, *options], cwd=Path(__file__).parents[3], env=environment) as site:
        while site.poll() is None:
            # The cluster refuses to close a round until the site has submitted.
            with contextlib.suppress(moefed.MoefedError):
                cluster.close_round()
            if time.monotonic() > deadline:
                site.kill()
            time.sleep(0.1)
    assert site.returncode == 0


@pytest.fixture
def proxy(cluster, tmp_path):
    """Rewrites the site's configuration, so that the proxy is its only address and its only trusted certificate."""
    config_path = cluster.get_site_config(0)
    config = tomllib.loads(config_path.read_text())
    connection = config.pop("connection")
    proxy = RecordingProxy(
        tmp_path / "proxy.pem", connection["addresses"][0], config_path.parent / connection["ca_file"]
    )
    config["privacy.mode"] = config.pop("privacy")["mode"]
    config["connection.addresses"] = [proxy.address]
    config["connection.ca_file"] = str(proxy.certificate_path)
    config["connection.connect_to_nodes"] = False
    config_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))
    with contextlib.closing(proxy):
        yield proxy


def export_decoded_stripes(cluster, version):
    """Return each stripe of the round as the cluster decoded it, after the audit has checked it against its hash."""
    directory = cluster.directory / f"round-{version}"
    cluster.run_command("audit", "--version", version, "--export", directory)
    return [path.read_bytes() for path in directory.glob("stripe-*.f32")]


@pytest.mark.parametrize("encoding", ["lossless", "raw"])
def test_marker_is_in_nothing_that_the_site_sends(cluster, proxy, tmp_path, encoding):
    directory = tmp_path / f"data-{MARKER}"
    write_marked_site(directory)
    paths = [path for path in directory.rglob("*") if path.is_file()]
    assert len(paths) == CASE_COUNT + 1 and all(contains_marker([path.read_bytes()]) for path in paths)

    case_features = encode_directory(directory).dataset.tensors[0]
    run_rounds(cluster, directory, ROUND_COUNT, [f"--encoding={encoding}"])

    stripes = [stripe for version in range(ROUND_COUNT) for stripe in export_decoded_stripes(cluster, version + 1)]
    targets = [request.target.split("/chunks/") for request in proxy.parse_requests() if "/chunks/" in request.target]
    chunks = {(submission, stripe) for submission, suffix in targets for stripe in re.findall(r"\d+", suffix)}
    assert len(chunks) == len(stripes) > ROUND_COUNT, "every merged stripe must have passed through the proxy"
    assert not contains_marker(proxy.recordings)
    assert not contains_marker(stripes)
    # The model's input is encoded, so it no longer holds the marker. No copy of it leaves either.
    for features in case_features[:, :8]:
        assert not any(features.numpy().tobytes() in buffer for buffer in [*proxy.recordings, *stripes])


@pytest.mark.parametrize("encoding", ["lossless", "raw"])
def test_marker_that_a_site_copies_into_its_deltas_is_detected(cluster, proxy, encoding):
    with moefed.Site(cluster.get_site_config(0)) as site:
        snapshot = site.sync(experts=[0])
        deltas = {name: np.zeros_like(weights) for name, weights in snapshot.read_weights([0]).items()}
        leak = np.frombuffer(MARKER.encode(), "<f4")
        deltas["experts.0.0.bias"][: len(leak)] = leak
        assert site.submit(snapshot.version, deltas, {0: 1}, records={0: 1000}, encoding=encoding).is_acknowledged

    assert contains_marker(export_decoded_stripes(cluster, cluster.close_round()))
    # Entropy coding can hide the marker from a search of the traffic, which is why the decoded deltas are searched too.
    if encoding == "raw":
        assert contains_marker(proxy.recordings)


def test_marker_that_a_site_sends_in_a_header_is_detected(cluster, proxy):
    config_path = cluster.get_site_config(0)
    config = config_path.read_text()
    config_path.write_text(config.replace(tomllib.loads(config)["token"], MARKER))
    with pytest.raises(moefed.AuthenticationError), moefed.Site(config_path) as site:
        site.sync()
    assert contains_marker(proxy.recordings)
