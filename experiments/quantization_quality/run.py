"""Trains each arm of each seed, and appends the runs that the output lacks. See journal/quantization-quality.md.

python -m experiments.quantization_quality.run FEATURE_DIRECTORY results.jsonl --workloads text-small --seeds 1000
"""

import argparse
import itertools
import json
import logging
import multiprocessing
from pathlib import Path

import torch

from .digits import LATE_ARMS, train_digits
from .federation import ENCODINGS, train_federation
from .image_task import ImageTask
from .text_task import TextTask

TEXT_SIZES = ("layer_count", "experts_per_layer", "vocabulary_size", "round_count", "step_count")
IMAGE_SIZES = ("site_count", "neuron_count", "round_count", "step_count")
DIGIT_SIZES = ("site_count", "round_count")
WORKLOADS = {
    "text-small": (TextTask, TEXT_SIZES, (1, 8, 4096, 8, 4)),
    "text-large": (TextTask, TEXT_SIZES, (4, 16, 8192, 8, 6)),
    "images-small": (ImageTask, IMAGE_SIZES, (7, 192, 10, 8)),
    "images-large": (ImageTask, IMAGE_SIZES, (7, 1536, 10, 8)),
    "modality-small": (None, DIGIT_SIZES, (11, 40)),
    "modality-large": (None, DIGIT_SIZES, (40, 50)),
}


def run_workload(job):
    directory, workload, seed, arm = job
    task_class, names, values = WORKLOADS[workload]
    sizes = dict(zip(names, values, strict=True))
    if task_class:
        result = train_federation(task_class(directory, seed, **sizes), arm)
    else:
        result = train_digits(arm, seed, **sizes)
    return {"format": 1, "workload": workload, "seed": seed, "arm": arm} | result


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("feature_directory", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, required=True)
    parser.add_argument("--seeds", nargs="+", type=int, required=True)
    parser.add_argument("--arms", nargs="+", choices=[*ENCODINGS, *LATE_ARMS], default=list(ENCODINGS))
    parser.add_argument("--processes", type=int, default=6)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    logging.getLogger("moefed").setLevel(logging.ERROR)
    arguments.output.touch()
    stored_runs = map(json.loads, arguments.output.read_text().splitlines())
    stored_keys = {(run["workload"], run["seed"], run["arm"]) for run in stored_runs}
    keys = itertools.product(arguments.workloads, arguments.seeds, arguments.arms)
    jobs = [(arguments.feature_directory, *key) for key in keys if key not in stored_keys]
    with multiprocessing.Pool(arguments.processes) as pool, arguments.output.open("a") as output_file:
        for run in pool.imap_unordered(run_workload, jobs):
            output_file.write(json.dumps(run) + "\n")
            output_file.flush()
