import pytest

from system.harness.private_steps import start_fork_server


@pytest.fixture(autouse=True)
def prepare_workers():
    start_fork_server()
