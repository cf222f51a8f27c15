"""Charged metrics reach the cluster however a script ends normally, and a signal or an error ends it at once."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

from plain_model import TIMEOUT_SECONDS
from private_sites import ClinicModel

PROLOGUE = """
import multiprocessing, os, signal, sys, time
import moefed.torch
from moefed.torch.loop.private.round import PrivateRound
from private_sites import ClinicModel

def wait_for_release(private_round):
    os.write(1, f"{'parent' if os.getpid() == parent_id else 'child'} ".encode())

def open_site():
    global parent_id
    parent_id = os.getpid()
    return moefed.torch.Site(sys.argv[1], ClinicModel())

def evaluate_version(site):
    next(site.iterate_rounds()).evaluate_patients(dict.fromkeys(range(50)), lambda _: {"error": 0.5}, {"error": (0, 1)})

def iterate_evaluations():
    with open_site() as site:
        yield evaluate_version(site)

def run_orphan():
    evaluate_version(open_site())
    os.kill(killed_id := os.getppid(), signal.SIGKILL)
    while os.getppid() == killed_id:
        time.sleep(0.01)

def run_torch_orphan(rank, barrier, reader, writer):
    signal.signal(signal.SIGINT, lambda *_: None)
    barrier.wait()
    if rank == 0:
        return run_orphan()
    # Rank 1 outlives rank 0, and has inherited the pipe through which multiprocessing tells rank 0 of the parent's end.
    os.close(writer)
    os.read(reader, 1)

def start_torch_orphans():
    import torch.multiprocessing
    arguments = multiprocessing.get_context("fork").Barrier(2), *os.pipe()
    torch.multiprocessing.start_processes(run_torch_orphan, arguments, nprocs=2, start_method="fork")

PrivateRound._wait_for_release = wait_for_release
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
"""
WITH_BLOCK = "with open_site() as site: evaluate_version(site); "
WORKER = "multiprocessing.get_context('fork').Process(target=lambda: {}).start()"
PROGRAMS = {
    "exit": (WITH_BLOCK + "sys.exit()", 0, True),
    "generator": ("for _ in iterate_evaluations(): break", 0, True),
    "handler": ("try: 1 / 0\nexcept ZeroDivisionError:\n " + WITH_BLOCK, 0, True),
    "unclosed": ("evaluate_version(open_site()); import gc; gc.collect()", 0, True),
    "unclosed-exit": ("evaluate_version(open_site()); sys.exit(0)", 0, True),
    "unclosed-exit-finally": ("evaluate_version(open_site())\ntry: sys.exit()\nfinally: os.getpid()", 0, True),
    "unclosed-exit-failure": ("evaluate_version(open_site()); sys.exit(3)", 3, False),
    "unclosed-caught-exit": ("evaluate_version(open_site())\ntry: sys.exit(0)\nexcept: raise SystemExit(3)", 3, False),
    "worker": (WORKER.format("evaluate_version(open_site())"), 0, True),
    "worker-error": (WORKER.format("evaluate_version(open_site()) or 1 / 0"), 0, False),
    "orphan": (WORKER.format("run_orphan()"), -signal.SIGKILL, True),
    "orphan-signal": ("start_torch_orphans()", -signal.SIGKILL, False),
    "fork": (WITH_BLOCK + "os.wait() if os.fork() else sys.exit()", 0, True),
    "failure": (WITH_BLOCK + "sys.exit(3)", 3, False),
    "signal": (WITH_BLOCK + "signal.raise_signal(signal.SIGTERM)", 0, False),
    "unclosed-error": ("evaluate_version(open_site()); 1 / 0", 1, False),
    "unclosed-failure": ("evaluate_version(open_site()); raise SystemExit(3)", 3, False),
    "unclosed-signal": ("evaluate_version(open_site()); signal.raise_signal(signal.SIGTERM)", 0, False),
}


def run_program(start_cluster, program, expected_status):
    cluster = start_cluster(ClinicModel(), "--backbone=shared", "--privacy=differential", has_floors=True)
    command = [sys.executable, "-c", PROLOGUE + program, cluster.get_site_config(0)]
    result = subprocess.run(
        command, cwd=Path(__file__).parent, capture_output=True, text=True, timeout=3 * TIMEOUT_SECONDS
    )
    assert result.returncode == expected_status, result.stderr
    return cluster, result


@pytest.mark.parametrize(("program", "expected_status", "is_sent"), PROGRAMS.values(), ids=PROGRAMS)
def test_charged_metrics_are_sent_after_a_normal_exit(start_cluster, program, expected_status, is_sent):
    cluster, result = run_program(start_cluster, program, expected_status)
    assert bool(cluster.run_command("metrics")["versions"]) == is_sent, result.stderr
    assert set(result.stdout.split()) == ({"parent"} if is_sent else set())
    assert ("charged but not sent" in result.stderr) != is_sent


class UnsentMetricsError(Exception):
    pass


@pytest.mark.xfail(raises=UnsentMetricsError, strict=True, reason="XD1c: an atexit handler cannot read the exit status")
def test_open_site_sends_charged_metrics_after_exit_status_zero(start_cluster):
    cluster, result = run_program(start_cluster, "evaluate_version(open_site()); raise SystemExit(0)", 0)
    if not cluster.run_command("metrics")["versions"]:
        assert "charged but not sent" in result.stderr
        raise UnsentMetricsError
