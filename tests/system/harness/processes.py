"""Ranks and sites in processes of their own. Their functions must be at the top level of a module."""

import contextlib
import multiprocessing
import os
import select
import tempfile
import time
from collections.abc import Callable, Sequence
from datetime import timedelta
from pathlib import Path

import torch


def run_ranks(train_rank: Callable[..., object], *arguments: object) -> list[object]:
    """Call `train_rank(rank, *arguments)` in two processes of one gloo group, and return their results."""
    with tempfile.TemporaryDirectory() as directory:
        torch.multiprocessing.spawn(_run_rank, (directory, train_rank, arguments), nprocs=2)
        return [torch.load(Path(directory, f"result-{rank}")) for rank in range(2)]


def _run_rank(rank: int, directory: str, train_rank: Callable[..., object], arguments: Sequence[object]) -> None:
    os.environ.update(
        RANK=str(rank), LOCAL_RANK=str(rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2", GLOO_SOCKET_IFNAME="lo"
    )
    torch.distributed.init_process_group(
        "gloo", f"file://{directory}/store", timeout=timedelta(seconds=60), world_size=2, rank=rank
    )
    torch.save(train_rank(rank, *arguments), Path(directory, f"result-{rank}"))


def initialize_ranks(store_path, rank):
    """Join a process group of two ranks on the loopback interface."""
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group("gloo", init_method=f"file://{store_path}", rank=rank, world_size=2)


def run_site_processes(function, argument_lists, timeout_seconds=150):
    """Run `function(barrier, *arguments)` in one process for each list, and return the results in order."""
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, context.Pool(len(argument_lists)) as pool:
        barrier = manager.Barrier(len(argument_lists))
        calls = [(barrier, *arguments) for arguments in argument_lists]
        return pool.starmap_async(function, calls, chunksize=1).get(timeout_seconds)


def wait_for_exit(process_id, timeout_seconds):
    """Return whether the process exits within `timeout_seconds`, which excludes its main thread's run queue delay."""

    def read_clock():
        if not Path("/proc/self/schedstat").exists():  # The kernel lacks CONFIG_SCHED_INFO.
            return time.monotonic()
        return time.monotonic() - int(Path(f"/proc/{process_id}/schedstat").read_text().split()[1]) / 1e9

    with contextlib.suppress(ProcessLookupError, FileNotFoundError), os.fdopen(os.pidfd_open(process_id)) as process:
        timeout_at = read_clock() + timeout_seconds
        while not select.select([process], [], [], 0.1)[0]:
            if read_clock() > timeout_at:
                return False
    return True
