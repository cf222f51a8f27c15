"""Every test talks to real node processes, started from MOEFED_BINARY or `moefed` on the PATH."""

from contextlib import ExitStack

import pytest
import torch
from safetensors.torch import save_model

from moefed.testing import LocalCluster
from observed_models import create_counter
from plain_model import PlainModel, create_plain_model
from port_reservations import reserve_ports_of_stopped_clusters

torch.set_num_threads(1)


@pytest.fixture
def start_cluster(tmp_path):
    """Return a function that starts this test's cluster from a checkpoint's path or from a module."""
    with ExitStack() as stack, reserve_ports_of_stopped_clusters():

        def start(model, *options, has_floors=False, **keywords):
            options += () if has_floors or "--public-data" in options else ("--public-data",)
            if isinstance(model, torch.nn.Module):
                save_model(model, tmp_path / "initial.safetensors")
                model = tmp_path / "initial.safetensors"
            return stack.enter_context(LocalCluster(tmp_path / "cluster", model, options=options, **keywords))

        yield start


@pytest.fixture
def cluster(start_cluster):
    """A cluster whose version 0 is `create_plain_model(seed=0)`."""
    return start_cluster(create_plain_model(seed=0))


@pytest.fixture
def observe_model():
    """Return a function with the arguments of `create_counter`, whose counters are closed after the test."""
    with ExitStack() as stack:

        def observe(*arguments, **keywords):
            stack.callback((counter := create_counter(*arguments, **keywords)).remove_hooks)
            return counter

        yield observe


@pytest.fixture
def model() -> PlainModel:
    """A site's model, whose weights differ from the cluster's until they are loaded."""
    return create_plain_model(seed=1)
