"""Train one model of images and notes at hospitals and clinics with `moefed run`, and compare it with baselines."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
from safetensors.torch import save_model

from moefed.testing import find_binary

from .baselines import print_accuracies, read_model, train_baseline
from .cases import CaseError
from .encoders import encode_directory
from .model import EXPERT_COUNT, EXPERTS_PER_CASE, ClinicalModel
from .public_data import FASHION_MNIST_DIRECTORY, write_study


def run_study(arguments: argparse.Namespace, initial_path: Path, output_path: Path) -> int:
    """Return the exit status of `moefed run`."""
    directories = [path.resolve() for path in arguments.hospitals + arguments.clinics]
    options = [f"--model={initial_path}", "--backbone=shared", f"--data-dir={initial_path.with_name('cluster')}"]
    options += ["--nodes=3", f"--sites={len(directories)}", f"--rounds={arguments.rounds}", f"--output={output_path}"]
    if arguments.clinics and arguments.reserve:
        experts = ",".join(map(str, range(EXPERT_COUNT)[-EXPERTS_PER_CASE:]))
        sites = ",".join(f"site-{index:03}" for index in range(len(arguments.hospitals), len(directories)))
        options.append(f"--reserve={experts}={sites}")
    # The router receives the task, so one model serves the hospitals and the clinics.
    options.append("--reservation-mode=unmasked")
    command = [sys.executable, "-m", "examples.clinical.train_site", *directories]
    options += [f"--privacy={arguments.privacy}", f"--round-duration={arguments.round_duration}"]
    if arguments.private_step or arguments.privacy == "differential":
        options.append('--training-config={"private": {"budget_share": 1}}')
        command.append("--private-step")
    return subprocess.call([find_binary(), "run", *options, "--", *command])


def run_example(arguments: argparse.Namespace, run_directory: Path) -> int:
    if not arguments.hospitals:
        study = write_study(run_directory / "data", arguments.fashion_mnist, arguments.seed)
        arguments.hospitals, arguments.clinics, arguments.test = study
    directories = arguments.hospitals + arguments.clinics
    for directory in filter(None, [*directories, arguments.test]):
        print(f"{directory.name}: encoded {len(encode_directory(directory).names)} cases", flush=True)
    torch.manual_seed(arguments.seed)
    initial_path = run_directory / "initial.safetensors"
    output_path = arguments.output or run_directory / "trained.safetensors"
    save_model(ClinicalModel(), str(initial_path))
    status = run_study(arguments, initial_path, output_path)
    if status == 0 and arguments.test:
        torch.set_num_threads(1)
        models = {"federated": (read_model(output_path), directories)}
        for name, paths in [("centralized", directories), *((f"{it.name} alone", [it]) for it in arguments.clinics)]:
            models[name] = train_baseline(initial_path, paths, arguments.rounds), paths
        print_accuracies(models, arguments.test)
    return status


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("hospitals", type=Path, nargs="*", help="a directory for each; without any, the data is public")
    parser.add_argument("--clinics", type=Path, nargs="+", default=[], help="the directories of sites with a rare task")
    parser.add_argument("--test", type=Path, help="a directory on which to compare the model with the baselines")
    parser.add_argument(
        "--reserve", action=argparse.BooleanOptionalAction, default=True, help="experts for the clinics"
    )
    parser.add_argument("--privacy", choices=["consortium", "differential"], default="consortium", help="of the kits")
    parser.add_argument("--private-step", action="store_true", help="add the noise in consortium mode too")
    parser.add_argument("--round-duration", default="2m", help="differential mode uses all of it")
    parser.add_argument("--rounds", type=int, default=40, help="rounds to train for, and epochs of the baselines")
    parser.add_argument("--seed", type=int, default=0, help="of the public data's split and of the initial weights")
    parser.add_argument("--output", type=Path, help="a safetensors file that receives the last version")
    parser.add_argument("--fashion-mnist", type=Path, default=FASHION_MNIST_DIRECTORY, help="its directory")
    arguments = parser.parse_args()
    if (arguments.clinics or arguments.test) and not arguments.hospitals:
        parser.error("--clinics and --test need the directory of at least one hospital")
    if arguments.rounds < 1 or arguments.seed < 0:
        parser.error("--rounds must be at least 1, and --seed at least 0")
    if arguments.output and not (arguments.output.suffix and arguments.output.parent.is_dir()):
        parser.error(f"--output is {arguments.output}, expected a file with an extension in an existing directory")
    with tempfile.TemporaryDirectory(prefix="moefed-clinical-") as run_directory:
        try:
            sys.exit(run_example(arguments, Path(run_directory)))
        except CaseError as error:
            sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
