"""Train on images and notes with `moefed run`, which prints the held-out accuracy of each version."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
from safetensors.torch import save_model

from moefed.testing import find_binary

from .model import ClinicalModel
from .synthetic import write_synthetic_site
from .train_site import add_training_arguments, parse_positive_integer


def run_example(arguments: argparse.Namespace, run_directory: Path) -> int:
    """Return the exit status of `moefed run`."""
    directories: list[Path] = arguments.directories
    if not directories:
        print(f"Generating synthetic data: {arguments.sites} sites with {arguments.cases} cases each", flush=True)
        directories = [run_directory / "synthetic" / f"site-{index}" for index in range(arguments.sites)]
        for index, directory in enumerate(directories):
            write_synthetic_site(directory, index, arguments.cases)
    torch.manual_seed(0)
    model_path = run_directory / "initial.safetensors"
    save_model(ClinicalModel(), str(model_path))
    options = [f"--model={model_path}", "--backbone=shared", f"--data-dir={run_directory / 'cluster'}", "--nodes=3"]
    options += [f"--sites={len(directories)}", f"--rounds={arguments.rounds}", "--round-duration=2m"]
    options += [f"--output={arguments.output}"] if arguments.output else []
    command = [sys.executable, "-m", "examples.clinical.train_site", f"--steps={arguments.steps}"]
    return subprocess.call([find_binary(), "run", *options, "--", *command, *(it.resolve() for it in directories)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="*", help="one for each site; without any, data is synthetic")
    parser.add_argument("--sites", type=parse_positive_integer, default=4, help="sites with synthetic data")
    parser.add_argument("--cases", type=parse_positive_integer, default=500, help="synthetic cases at each site")
    parser.add_argument("--rounds", type=parse_positive_integer, default=10, help="rounds to train for")
    parser.add_argument("--output", type=Path, help="a safetensors file that receives the last version")
    add_training_arguments(parser)
    arguments = parser.parse_args()
    if arguments.output and not arguments.output.parent.is_dir():
        parser.error(f"--output: {arguments.output.parent} is not a directory")
    with tempfile.TemporaryDirectory(prefix="moefed-clinical-") as run_directory:
        sys.exit(run_example(arguments, Path(run_directory)))


if __name__ == "__main__":
    main()
