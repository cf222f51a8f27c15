"""Train on images and notes through a cluster on this machine, and print the held-out accuracy of each version."""

import argparse
import sys
import tempfile
from pathlib import Path

from moefed import MoefedError

from .federation import SiteProcessError, SiteReport, run_rounds, start_cluster
from .synthetic import write_synthetic_site
from .train_site import add_training_arguments, parse_positive_integer


def print_row(cells: list[str]) -> None:
    print("".join(f"{cell:>11}" for cell in cells), flush=True)


def format_accuracy(reports: list[SiteReport]) -> str:
    return f"{sum(report.correct_count for report in reports) / sum(report.case_count for report in reports):.1%}"


def run_example(arguments: argparse.Namespace, run_directory: Path) -> None:
    directories: list[Path] = arguments.directories
    if not directories:
        print(f"Generating synthetic data: {arguments.sites} sites with {arguments.cases} cases each")
        directories = [run_directory / "synthetic" / f"site-{index}" for index in range(arguments.sites)]
        for index, directory in enumerate(directories):
            write_synthetic_site(directory, index, arguments.cases)
    with start_cluster(run_directory, len(directories)) as cluster:
        print("Accuracy on each site's held-out cases. Version 0 is untrained, and round N publishes version N.")
        print_row(["version", *(f"site {index}" for index in range(len(directories))), "all"])
        for reports in run_rounds(cluster, directories, arguments.rounds, [f"--steps={arguments.steps}"]):
            print_row([str(reports[0].version), *(format_accuracy([it]) for it in reports), format_accuracy(reports)])
        if arguments.output:
            cluster.export_model(arguments.rounds, arguments.output)
            print(f"Wrote version {arguments.rounds} to {arguments.output}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directories", type=Path, nargs="*", help="one for each site; without any, data is synthetic")
    parser.add_argument("--sites", type=parse_positive_integer, default=4, help="sites with synthetic data")
    parser.add_argument("--cases", type=parse_positive_integer, default=500, help="synthetic cases at each site")
    parser.add_argument("--output", type=Path, help="a safetensors file that receives the last version")
    add_training_arguments(parser)
    arguments = parser.parse_args()
    if arguments.output and not arguments.output.parent.is_dir():
        parser.error(f"--output: {arguments.output.parent} is not a directory")
    try:
        with tempfile.TemporaryDirectory(prefix="moefed-clinical-") as run_directory:
            run_example(arguments, Path(run_directory))
    except (MoefedError, SiteProcessError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
