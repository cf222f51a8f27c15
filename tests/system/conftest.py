"""The fixtures of the system tests, and the hook that runs each test in its own namespaces."""

import importlib
import os
import sys
from pathlib import Path

import pytest

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
os.environ["PATH"] = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"], "/usr/sbin"])
# A test can start another module of this package with `python -m`.
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH")]))

from system.harness import ApiCluster, Cluster, build_previous_binary, create_directory
from system.harness.isolation import run_isolated_test

SYSTEM_DIRECTORY = Path(__file__).parent
LAZY_MODULES = {"torch": "torch._dynamo", "transformers": "transformers.models.qwen3_moe.modeling_qwen3_moe"}
"""What each package imports at its first use, for seconds. Importing it before the forks saves that in each test."""


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.is_relative_to(SYSTEM_DIRECTORY):
            item.add_marker(pytest.mark.timeout(0))  # `run_isolated_test` has the timeout.
            item.add_marker(pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for namespaces and mounts"))


def pytest_collection_finish():
    for package, lazy_module in LAZY_MODULES.items():
        if package in sys.modules:
            importlib.import_module(lazy_module)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item):
    if not item.path.is_relative_to(SYSTEM_DIRECTORY) or os.geteuid() != 0:
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for report in run_isolated_test(item):
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


@pytest.fixture
def tmp_path():
    """An empty directory, which is deleted after the test."""
    return create_directory()


@pytest.fixture
def cluster():
    """A `Cluster` with the default arguments."""
    return Cluster()


@pytest.fixture
def api_cluster():
    """An `ApiCluster` with the default arguments."""
    return ApiCluster()


@pytest.fixture
def previous_binary():
    """The path of the previous release's `moefed`."""
    return build_previous_binary()
