"""Trains a task of tasks.py for one private campaign through a local cluster, and prints its test metrics as JSON.

Usage: python -m experiments.private_training.run FEATURE_DIRECTORY TASK SEED

The kits are in consortium mode, in which a private step has the same noise and charge but is sent at once.
"""

import argparse
import ast
import importlib
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import torch
from safetensors.torch import load_model, save_model

import moefed.torch
from moefed.testing import LocalCluster

from .batched_passes import replace_passes
from .tasks import create_task, evaluate_model


class Patients(dict):
    def __init__(self, inputs, targets):
        super().__init__((row, (inputs[[row]], targets[[row]])) for row in range(len(inputs)))
        self.batch = inputs, targets


def compute_loss(model, records, compute_losses):
    return compute_losses(model(records[0]), records[1]).mean()


def take_step(task, rounds, patients):
    training_round = next(rounds)
    training_round.train_patients(patients, partial(compute_loss, compute_losses=task.compute_losses))
    return training_round.submit().is_acknowledged


def train_privately(task, model, arguments):
    if arguments.passes != "loop":
        replace_passes(task.compute_losses, arguments.passes == "compared")
    options = [f"--training-config={arguments.config}", "--privacy=consortium", "--backbone=shared"]
    options += ["--retained-rounds=1", "--version-history=0s"]
    with ExitStack() as stack:
        save_model(model, path := Path(stack.enter_context(tempfile.TemporaryDirectory()), "model.safetensors"))
        cluster = LocalCluster(
            path.parent / "cluster",
            path,
            site_count=len(task.sites),
            round_duration="10h",
            options=options,
        )
        kits, results = map(stack.enter_context(cluster).get_site_config, range(len(task.sites))), {"refused": 0}
        policy = moefed.torch.UploadPolicy(
            encoding="quantized" if "upload" in arguments.quantize else "lossless", assumed_uplink_mbps=100
        )
        weights_format = "quantized" if "download" in arguments.quantize else "f32"
        sites = (moefed.torch.Site(kit, task.create_model, policy, weights_format=weights_format) for kit in kits)
        loops = [stack.enter_context(site).iterate_rounds() for site in sites]
        cohorts, pool = (
            [Patients(*site) for site in task.sites],
            stack.enter_context(ThreadPoolExecutor(arguments.threads)),
        )
        for step in range(1, arguments.steps + 1):
            results["refused"] += list(pool.map(partial(take_step, task), loops, cohorts)).count(False)
            version = cluster.close_round()
            if step in (10, arguments.steps):
                cluster.export_model(version, path)
                load_model(model, path)
                results[f"round_{step}"] = evaluate_model(task, model)
    return results


def train_without_privacy(task, model, sites, learning_rate):
    """Return the metrics of Adam at the step with the lowest test loss, which favors this baseline."""
    (inputs, targets), results = map(torch.cat, zip(*sites, strict=True)), []
    head = set(getattr(model, "classifier", model).parameters())
    groups = [{"params": list(head)}, {"params": list(set(model.parameters()) - head), "lr": 5e-4}]
    optimizer = torch.optim.Adam(groups, learning_rate, fused=True)
    for step in range(1, 1501):
        rows = torch.randint(len(inputs), [256])
        optimizer.zero_grad()
        compute_loss(model, (inputs[rows], targets[rows]), task.compute_losses).backward()
        optimizer.step()
        if step % (5 if step < 200 else 25) == 0:
            results.append(evaluate_model(task, model))
            if min(results, key=lambda metrics: metrics["loss"]) not in results[-15:]:
                break
    return min(results, key=lambda metrics: metrics["loss"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("task")
    parser.add_argument("seed", type=int)
    parser.add_argument("--method", choices=["private", "largest", "pooled"], default="private")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--hidden-width", type=int, default=32, help="of the experts for images and text")
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--passes", choices=["loop", "batched", "compared"], default="batched")
    parser.add_argument("--quantize", action="append", choices=["upload", "download"], default=[])
    parser.add_argument("--config", default="{}", help="training_config")
    parser.add_argument("--set", action="append", default=[], help="replaces a constant: update.MOMENTUM=0.8")
    arguments = parser.parse_args()
    for name, _, value in (setting.partition("=") for setting in arguments.set):
        module_name, constant_name = name.split(".")
        module = importlib.import_module(f"moefed.torch.loop.private.{module_name}")
        setattr(module, constant_name, type(getattr(module, constant_name))(ast.literal_eval(value)))
    torch.set_num_threads(1)
    task = create_task(arguments.directory, arguments.task, arguments.sites, arguments.seed, arguments.hidden_width)
    torch.manual_seed(arguments.seed)
    if arguments.method == "private":
        results = train_privately(task, task.create_model(), arguments)
    else:
        sites = task.sites if arguments.method == "pooled" else [max(task.sites, key=lambda site: len(site[1]))]
        results = {
            "best": train_without_privacy(
                task, task.create_model(), sites, 0.02 if arguments.task == "finetune" else 0.003
            )
        }
    options = {name: value for name, value in vars(arguments).items() if value != parser.get_default(name)}
    print(
        json.dumps({name: value for name, value in options.items() if name not in ("directory", "threads")} | results)
    )


if __name__ == "__main__":
    main()
