"""Runs each reproduction of cases.tsv on real processes, in its own network and process namespaces."""

import csv
import os
import subprocess
import sys
import tempfile
from functools import cache
from pathlib import Path

import pytest

CASES_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = CASES_DIRECTORY.parents[1]
TIMEOUT_SECONDS = 420
BUG_EXIT_STATUS = 1
TRAINING_DIRECTORIES = ("clinics", "privacy", "review", "training")
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for namespaces, mounts and packet filters")


class ReproducedBugError(AssertionError):
    """The only failure that an open bug's case may have."""


def read_cases():
    with (CASES_DIRECTORY / "cases.tsv").open() as table:
        return list(csv.DictReader(table, delimiter="\t"))


def create_parameter(case):
    # Not strict, because a case that depends on a race can pass while its bug exists.
    marks = {"open": [pytest.mark.xfail(raises=ReproducedBugError, reason="open bug", strict=False)], "fixed": []}
    return pytest.param(case, id=case["id"], marks=marks[case["state"]])


@cache
def build_previous_releases():
    return Path(subprocess.check_output([PROJECT_DIRECTORY / "scripts/build-previous-releases"], text=True).strip())


def list_parameters(is_training):
    cases = read_cases()
    return [create_parameter(case) for case in cases if case["script"].startswith(TRAINING_DIRECTORIES) == is_training]


@pytest.mark.parametrize("case", list_parameters(is_training=False))
def test_case(case):
    run_case(case)


@pytest.mark.parametrize("case", list_parameters(is_training=True))
def test_training_case(case):
    run_case(case)


def run_case(case):
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    environment["PATH"] = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"], "/usr/sbin"])
    if case["previous_release"]:
        environment["MOEFED_PREVIOUS_BINARY"] = str(build_previous_releases() / f"moefed-{case['previous_release']}")
    # bash stays process 1, so it reaps orphans, and its exit ends every process of the case.
    command = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]
    command += [f'ip link set lo up || exit 2; timeout --kill-after 5 {TIMEOUT_SECONDS} "$@"; exit $?', "-"]
    subprocess.run([*command, "true"], env=environment, check=True)  # unshare's own errors exit with 1 too.
    command += [sys.executable, CASES_DIRECTORY / "run_script.py", CASES_DIRECTORY / case["script"]]
    # pytest's tmp_path is too long for the Unix sockets of multiprocessing.
    with tempfile.TemporaryDirectory() as directory:
        environment["TMPDIR"] = directory
        status = subprocess.run(command, cwd=PROJECT_DIRECTORY, env=environment, stdin=subprocess.DEVNULL).returncode
    if status == BUG_EXIT_STATUS:
        raise ReproducedBugError(f"{case['script']} reproduced bug {case['id']}")
    assert status == 0, f"{case['script']} exited with {status}: 2 is an error of its set-up, and 124 a timeout"
