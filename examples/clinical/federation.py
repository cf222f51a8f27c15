"""The operator's side: starts a local cluster and a process for each site, and closes each round."""

import json
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import torch
from safetensors.torch import save_model

from moefed.testing import LocalCluster

from .model import ClinicalModel

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]


class SiteProcessError(Exception):
    pass


@dataclass(frozen=True)
class SiteReport:
    """A site's evaluation of `version`, and the token counts of the experts that it then uploaded."""

    version: int
    correct_count: int
    case_count: int
    tokens: dict[str, int]


def start_cluster(directory: Path, site_count: int) -> LocalCluster:
    torch.manual_seed(0)
    model_path = directory / "initial.safetensors"
    save_model(ClinicalModel(), str(model_path))
    return LocalCluster(directory / "cluster", model_path, site_count=site_count, options=["--backbone=shared"])


@contextmanager
def start_site(config_path: Path, directory: Path, options: Sequence[str]) -> Iterator[subprocess.Popen[str]]:
    command = [sys.executable, "-m", "examples.clinical.train_site", str(config_path), str(directory.resolve())]
    with subprocess.Popen([*command, *options], cwd=REPOSITORY_ROOT, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_report(process: subprocess.Popen[str], directory: Path) -> SiteReport:
    assert process.stdout is not None
    if not (line := process.stdout.readline()):
        raise SiteProcessError(f"the site that reads {directory} exited with status {process.wait()}")
    return SiteReport(**json.loads(line))


def run_rounds(
    cluster: LocalCluster, directories: Sequence[Path], round_count: int, options: Sequence[str]
) -> Iterator[list[SiteReport]]:
    """Yield every site's report for versions 0 to `round_count`. `options` are further arguments of `train_site`."""
    options = [f"--rounds={round_count}", *options]
    with ExitStack() as stack:
        processes = [
            stack.enter_context(start_site(cluster.get_site_config(index), directory, options))
            for index, directory in enumerate(directories)
        ]
        for version in range(round_count + 1):
            yield (reports := list(map(read_report, processes, directories)))
            if version < round_count:
                if not any(report.tokens for report in reports):
                    raise SiteProcessError(
                        "the privacy floors withheld every expert at every site; use more cases or more --steps"
                    )
                # Every site has submitted, so the round need not wait for its deadline.
                cluster.close_round()
