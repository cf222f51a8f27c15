"""Charged metrics reach the cluster after a normal end of the script. A signal or an error ends a block at once."""

import subprocess
import sys
from pathlib import Path

import pytest

from plain_model import TIMEOUT_SECONDS
from private_sites import ClinicModel

PROLOGUE = """
import os, signal, sys
import moefed.torch
from moefed.torch.loop.private.charges import RoundCharges
from private_sites import ClinicModel, name_metric

def wait_for_release(private_round):
    os.write(1, f"{'parent' if os.getpid() == parent_id else 'child'} ".encode())

def open_site():
    global parent_id
    parent_id = os.getpid()
    return moefed.torch.Site(sys.argv[1], ClinicModel)

def evaluate_version(site):
    next(site.iterate_rounds()).evaluate_patients(dict.fromkeys(range(50), 0.5), name_metric, {"error": (0, 1)})

def iterate_evaluations():
    with open_site() as site:
        yield evaluate_version(site)

RoundCharges._wait_for_release = wait_for_release
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
"""
WITH_BLOCK = "with open_site() as site: evaluate_version(site); "
PROGRAMS = {
    "exit": (WITH_BLOCK + "sys.exit()", 0, True),
    "generator": ("for _ in iterate_evaluations(): break", 0, True),
    "handler": ("try: 1 / 0\nexcept ZeroDivisionError:\n " + WITH_BLOCK, 0, True),
    "unclosed": ("evaluate_version(open_site()); import gc; gc.collect()", 0, True),
    "unclosed-exit": ("evaluate_version(open_site()); raise SystemExit(0)", 0, True),
    "unclosed-failure": ("evaluate_version(open_site()); sys.exit(3)", 3, True),
    "fork": (WITH_BLOCK + "os.wait() if os.fork() else sys.exit()", 0, True),
    "failure": (WITH_BLOCK + "sys.exit(3)", 3, False),
    "signal": (WITH_BLOCK + "signal.raise_signal(signal.SIGTERM)", 0, False),
    "unclosed-error": ("evaluate_version(open_site()); 1 / 0", 1, False),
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
    is_discarded = "raise_signal" in program
    assert (("results are discarded" if is_discarded else "charged but not sent") in result.stderr) != is_sent
    assert any(cluster.directory.rglob("patient-budgets")) != is_discarded
