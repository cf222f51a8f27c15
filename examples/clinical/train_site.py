"""One site: trains on its own directory, and reports each version's held-out accuracy."""

import argparse
import os
import sys
from pathlib import Path

import torch

import moefed.torch

from .cases import CaseError, Cases, read_cases
from .model import ClinicalModel

BATCH_SIZE = 32
LEARNING_RATE = 3e-3
HELD_OUT_STRIDE = 5
"""Every fifth case is for evaluation only."""


def train_site(config_path: Path, cases: Cases, step_count: int, encoding: moefed.Encoding) -> None:
    is_held_out = torch.arange(len(cases)) % HELD_OUT_STRIDE == 0
    training_cases, held_out_cases = cases.select_cases(~is_held_out), cases.select_cases(is_held_out)
    model = ClinicalModel()
    with moefed.torch.Site(config_path, model, moefed.torch.UploadPolicy(encoding=encoding)) as site:
        for training_round in site.iterate_rounds():
            training_round.load_experts()
            training_round.report_metrics(evaluate_model(model, held_out_cases), record_count=len(held_out_cases))
            optimizer = torch.optim.Adam(model.parameters(), lr=LEARNING_RATE)
            for _ in range(step_count):
                if not training_round.has_time_left():
                    break
                batch = training_cases.select_cases(torch.randint(len(training_cases), (BATCH_SIZE,)))
                training_round.add_records(batch.names)
                run_training_step(model, optimizer, batch)
            receipt = training_round.submit()
            if receipt.status is moefed.Status.REFUSED:
                sys.exit(f"error: the submission was refused ({receipt.reason}). {receipt.next_step}")
        version, metrics = site.load_latest(), evaluate_model(model, held_out_cases)
        site.report_metrics(metrics, version=version, record_count=len(held_out_cases))


def run_training_step(model: ClinicalModel, optimizer: torch.optim.Optimizer, batch: Cases) -> None:
    optimizer.zero_grad()
    torch.autograd.backward(torch.nn.functional.cross_entropy(model(batch.images, batch.notes), batch.labels))
    optimizer.step()


@torch.no_grad()
def evaluate_model(model: ClinicalModel, cases: Cases) -> dict[str, float]:
    batches = map(cases.select_cases, torch.arange(len(cases)).split(BATCH_SIZE))  # type: ignore[no-untyped-call]
    correct_count = sum(int((model(it.images, it.notes).argmax(-1) == it.labels).sum()) for it in batches)
    return {"accuracy": correct_count / len(cases)}


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def add_training_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--steps", type=parse_positive_integer, default=25, help="most training steps in a round")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--config", type=Path, default=os.environ.get("MOEFED_SITE_CONFIG", "site.toml"), help="a kit")
    parser.add_argument("directories", type=Path, nargs="+", help="the cases; under `moefed run`, one for each site")
    parser.add_argument("--encoding", choices=["lossless", "raw"], default="lossless", help="of the uploaded deltas")
    add_training_arguments(parser)
    arguments = parser.parse_args()
    directory = arguments.directories[int(os.environ.get("MOEFED_SITE_INDEX", 0))]
    torch.set_num_threads(1)
    torch.manual_seed(0)
    try:
        cases = read_cases(directory)
        if len(cases) < HELD_OUT_STRIDE:
            raise CaseError(f"{directory} has {len(cases)} cases, expected at least {HELD_OUT_STRIDE}")
        train_site(arguments.config, cases, arguments.steps, arguments.encoding)
    except (CaseError, moefed.MoefedError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
