"""Environments from a wheel directory and from a mirror, both of which the tests create."""

import functools
import hashlib
import http.server
import threading
import zipfile

import numpy as np
import pytest

from system.agent.agents import Agent, format_numpy_program, publish_package, write_package
from system.harness import create_directory

WHEEL_NAME = "scaling-1.0-py3-none-any.whl"
UNAVAILABLE_HASH = "--hash=sha256:" + "0" * 64


@pytest.fixture
def wheel_directory():
    directory = create_directory() / "scaling"
    directory.mkdir()
    files = {
        "scaling.py": "FACTOR = 4\n",
        "scaling-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: scaling\nVersion: 1.0\n",
        "scaling-1.0.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    with zipfile.ZipFile(directory / WHEEL_NAME, "w") as wheel:
        for name, text in (files | {"scaling-1.0.dist-info/RECORD": "".join(f"{it},,\n" for it in files)}).items():
            wheel.writestr(name, text)
    return directory


def format_requirement(path):
    return f"scaling==1.0 --hash=sha256:{hashlib.sha256(path.read_bytes()).hexdigest()}\n"


def publish_scaling_package(cluster, requirements, comment=""):
    program = format_numpy_program(scale="scaling.FACTOR", preamble=f"import scaling  # {comment}")
    files = {"requirements.txt": requirements}
    return publish_package(cluster, write_package(program, files, 'dependencies = "requirements.txt"\n'))


def test_environment_is_built_once_from_a_wheel_directory(cluster, wheel_directory):
    # The agent's own installation supplies these two.
    requirements = f"moefed==0.1 {UNAVAILABLE_HASH}\nnumpy=={np.__version__} {UNAVAILABLE_HASH}\n"
    requirements += format_requirement(wheel_directory / WHEEL_NAME)
    agent = Agent(cluster, 0, {"wheel_directory": str(wheel_directory)}).start_process()
    agent.approve_package(publish_scaling_package(cluster, requirements)).wait_for_receipts(1)

    (wheel_directory / WHEEL_NAME).unlink()
    agent.approve_package(publish_scaling_package(cluster, requirements, "changed"))
    assert cluster.export_model(cluster.close_round())["experts.0.w"][0] == 0.5
    agent.wait_for_receipts(2)
    assert agent.log_path.read_text().count("building an environment") == 1


def test_environment_is_built_from_a_mirror(cluster, wheel_directory):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=wheel_directory.parent)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    agent = Agent(cluster, 0, {"index_url": f"http://127.0.0.1:{server.server_port}/"}).start_process()
    agent.approve_package(publish_scaling_package(cluster, format_requirement(wheel_directory / WHEEL_NAME)))
    agent.wait_for_receipts(1)


def test_wheel_with_another_hash_is_refused(cluster, wheel_directory):
    agent = Agent(cluster, 0, {"wheel_directory": str(wheel_directory)}).start_process()
    agent.approve_package(publish_scaling_package(cluster, f"scaling==1.0 {UNAVAILABLE_HASH}\n"))
    agent.wait_for_state("failed")
    assert "hash mismatch" in cluster.run_command("sites", "--log", "s0").text.lower()


def test_source_distribution_is_not_built(cluster, tmp_path):
    with zipfile.ZipFile(path := tmp_path / "scaling-1.0.zip", "w") as archive:
        archive.writestr("scaling-1.0/setup.py", "raise SystemExit('the build script ran')")
    agent = Agent(cluster, 0, {"wheel_directory": str(tmp_path)}).start_process()
    agent.approve_package(publish_scaling_package(cluster, format_requirement(path))).wait_for_state("failed")
    log = cluster.run_command("sites", "--log", "s0").text
    assert "no usable wheels" in log and "the build script ran" not in log
