#!/usr/bin/env python3
"""Plants each bug in a temporary copy of the repository, and prints the tests that catch it.

The exit status is 1 if a bug survives. It is 2 if a patch does not apply or compile, or if a test fails without a bug.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

PATCH_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = PATCH_DIRECTORY.parents[1]
PACKAGES = ("client", "consensus", "determinism", "ledger", "server", "store")
TEST_TARGETS = ("crashes", "faults", "ledger", "replicas", "seeds", "simulated", "store")
"""The integration tests of PACKAGES that run the protocol's code."""
TEST_TIMEOUT_SECONDS = 1800


class SetupError(Exception):
    pass


def run_command(directory: Path, *command: str | Path) -> str:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SetupError(f"`{' '.join(map(str, command))}` exited with status {result.returncode}:\n{result.stderr}")
    return result.stdout


def copy_repository(directory: Path) -> None:
    """Copy the working tree, with uncommitted changes and without ignored files."""
    names = run_command(REPOSITORY_ROOT, "git", "ls-files", "-z", "--cached", "--others", "--exclude-standard")
    for name in names.split("\0"):
        if (REPOSITORY_ROOT / name).is_file():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(REPOSITORY_ROOT / name, directory / name)
    run_command(directory, "git", "init")


def build_tests(directory: Path) -> list[tuple[Path, Path]]:
    """Return the package directory and the executable of each test target."""
    command = ["cargo", "test", "--no-run", "--target-dir=target", "--message-format=json-render-diagnostics"]
    command += [f"--package=moefed-{name}" for name in PACKAGES] + [f"--test={name}" for name in TEST_TARGETS]
    artifacts = [json.loads(line) for line in run_command(directory, *command).splitlines()]
    tests = [artifact for artifact in artifacts if artifact.get("executable") and artifact["profile"]["test"]]
    return sorted((Path(test["manifest_path"]).parent, Path(test["executable"])) for test in tests)


def list_failed_tests(package_directory: Path, executable: Path) -> list[str]:
    try:
        result = subprocess.run(
            executable, cwd=package_directory, capture_output=True, timeout=TEST_TIMEOUT_SECONDS, check=False
        )
    except subprocess.TimeoutExpired:
        return [f"{executable.name} exceeded the timeout of {TEST_TIMEOUT_SECONDS} s"]
    if result.returncode == 0:
        return []
    output = result.stdout.decode(errors="replace")
    names = sorted(re.findall(r"^test (\S+) \.\.\. FAILED$", output, re.MULTILINE))
    if failed_seeds := set(re.findall(r'"seed (\d+): ', output)):
        names.append(f"{len(failed_seeds)} seeds report a violation")
    return names or [f"{executable.name} exited with status {result.returncode}"]


def run_tests(directory: Path) -> list[str]:
    """Return the failed tests, each with its package."""
    tests = build_tests(directory)
    return [
        f"{package.name}: {name}" for package, executable in tests for name in list_failed_tests(package, executable)
    ]


def count_survivors(directory: Path, patches: list[Path]) -> int:
    if failed_tests := run_tests(directory):
        raise SetupError(f"these tests fail without a planted bug: {failed_tests}")
    survivor_count = 0
    for patch in patches:
        run_command(directory, "git", "apply", patch)
        failed_tests = run_tests(directory)
        run_command(directory, "git", "apply", "--reverse", patch)
        print(f"{patch.stem}: {'caught by' if failed_tests else 'SURVIVED'}", *failed_tests, sep="\n    ", flush=True)
        survivor_count += not failed_tests
    return survivor_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", type=Path, nargs="*", help="by default, all in this script's directory")
    parser.add_argument("--check", action="store_true", help="only check that the patches apply")
    arguments = parser.parse_args()
    patches = [path.resolve() for path in arguments.patches] or sorted(PATCH_DIRECTORY.glob("*.patch"))
    try:
        for patch in patches:
            run_command(REPOSITORY_ROOT, "git", "apply", "--check", patch)
        if arguments.check:
            return 0
        with tempfile.TemporaryDirectory(prefix="moefed-planted-bugs-") as directory:
            copy_repository(Path(directory))
            survivor_count = count_survivors(Path(directory), patches)
    except SetupError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(f"{survivor_count} of {len(patches)} bugs survived")
    return 1 if survivor_count else 0


if __name__ == "__main__":
    sys.exit(main())
