"""The binaries under test, and the directories and ports of their processes."""

import itertools
import json
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from moefed.testing import find_binary

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY = str(Path(find_binary()).absolute())
PREVIOUS_RELEASE = "0.3.1"
UNUSED_PORTS = itertools.count(28000)


def build_previous_binary():
    """Returns the path of the previous release's binary. Only the first call in a target directory builds it."""
    directory = subprocess.check_output([PROJECT_DIRECTORY / "scripts/build-previous-releases"], text=True)
    return str(Path(directory.strip(), f"moefed-{PREVIOUS_RELEASE}"))


def create_directory():
    """Returns an empty directory, which is deleted after the test."""
    return Path(tempfile.mkdtemp(prefix="moefed-"))


def allocate_ports(count):
    """Returns consecutive ports. They are free, because each test has its own network namespace."""
    return list(itertools.islice(UNUSED_PORTS, count))


@dataclass
class CommandResult:
    returncode: int
    stdout: str
    stderr: str
    seconds: float

    @property
    def text(self):
        return (self.stdout + self.stderr).strip()

    @property
    def json(self):
        return json.loads(self.stdout) if self.stdout.strip() else None


def run_command(*arguments, directory=None, binary=BINARY, check=False, timeout=170, environment=None):
    """Runs `moefed` with `arguments` in `directory`. `environment` has additional variables."""
    start_time = time.monotonic()
    process = subprocess.run(
        [binary, *map(str, arguments)],
        cwd=directory,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        env=os.environ | (environment or {}),
    )
    result = CommandResult(process.returncode, process.stdout, process.stderr, time.monotonic() - start_time)
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.text}")
    return result


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout
