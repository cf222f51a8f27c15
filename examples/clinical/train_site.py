"""One site: trains on its own directory, and prints one JSON line for each version that it evaluates."""

import argparse
import json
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


def train_site(config_path: Path, cases: Cases, round_count: int, step_count: int, encoding: moefed.Encoding) -> None:
    is_held_out = torch.arange(len(cases)) % HELD_OUT_STRIDE == 0
    training_cases, held_out_cases = cases.select_cases(~is_held_out), cases.select_cases(is_held_out)
    model = ClinicalModel()
    with moefed.torch.Site(config_path, model, moefed.torch.UploadPolicy(encoding=encoding)) as site:
        for training_round in site.iterate_rounds(round_count):
            evaluation = evaluate_model(model, held_out_cases)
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
            print_report(version=receipt.base_version, tokens=receipt.selection.tokens, **evaluation)
        version = site.load_latest(min_version=receipt.round or receipt.base_version + 1)
        print_report(version=version, tokens={}, **evaluate_model(model, held_out_cases))


def run_training_step(model: ClinicalModel, optimizer: torch.optim.Optimizer, batch: Cases) -> None:
    optimizer.zero_grad()
    torch.autograd.backward(torch.nn.functional.cross_entropy(model(batch.images, batch.notes), batch.labels))
    optimizer.step()


@torch.no_grad()
def evaluate_model(model: ClinicalModel, cases: Cases) -> dict[str, int]:
    batches = map(cases.select_cases, torch.arange(len(cases)).split(BATCH_SIZE))  # type: ignore[no-untyped-call]
    correct_count = sum(int((model(it.images, it.notes).argmax(-1) == it.labels).sum()) for it in batches)
    return {"correct_count": correct_count, "case_count": len(cases)}


def print_report(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def add_training_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rounds", type=parse_positive_integer, default=10, help="rounds to train for")
    parser.add_argument("--steps", type=parse_positive_integer, default=25, help="most training steps in a round")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("config", type=Path, help="the site's TOML file")
    parser.add_argument("directory", type=Path, help="holds labels.csv, images/ and notes/")
    parser.add_argument("--encoding", choices=["lossless", "raw"], default="lossless", help="of the uploaded deltas")
    add_training_arguments(parser)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    try:
        cases = read_cases(arguments.directory)
        if len(cases) < HELD_OUT_STRIDE:
            raise CaseError(f"{arguments.directory} has {len(cases)} cases, expected at least {HELD_OUT_STRIDE}")
        train_site(arguments.config, cases, arguments.rounds, arguments.steps, arguments.encoding)
    except (CaseError, moefed.MoefedError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
