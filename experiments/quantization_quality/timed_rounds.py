"""The language-model example's timed rounds at an eighth of its experts and of its link, with the privacy floors.

python -m experiments.quantization_quality.timed_rounds FEATURE_DIRECTORY lossless|auto SEED STEP_SECONDS

Each step is padded to STEP_SECONDS, the time that it would take in the whole model.
"""

import json
import multiprocessing
import sys
import time
from pathlib import Path

import torch

import moefed.torch
from examples.language_model.model import create_optimizer

from .federation import start_cluster
from .text_task import TextTask

LAYER_COUNT, ROUND_COUNT, ROUND_SECONDS = 2, 10, 30
LINK = {"max_uplink_mbps": 20 * LAYER_COUNT / 16, "max_downlink_mbps": 100 * LAYER_COUNT / 16}


def train_site(site_index, config_path):
    policy, reports = moefed.torch.UploadPolicy(encoding=arm), []
    weights_format = "f32" if arm == "lossless" else arm
    with moefed.torch.Site(config_path, task.model, policy, weights_format=weights_format, **LINK) as site:
        for training_round in site.iterate_rounds():
            if training_round.base_version >= ROUND_COUNT:
                return reports
            optimizer, step_count = create_optimizer(task.model), 0
            while training_round.has_time_left():
                due_at, rows = time.monotonic() + step_seconds, next(task.batches[site_index])
                training_round.add_records(rows.tolist())
                task.train_step(site_index, task.model, optimizer, rows)
                step_count += 1
                time.sleep(max(0, due_at - time.monotonic()))
            receipt = training_round.submit()
            formats = receipt.encoding, training_round.snapshot.weights_format
            counts = step_count, len(training_round.working_set), len(receipt.selection.tokens)
            reports.append([receipt.base_version, receipt.status, *formats, *counts])
            print(site_index, reports[-1], file=sys.stderr)


if __name__ == "__main__":
    torch.set_num_threads(1)
    arm, seed, step_seconds, losses = sys.argv[2], int(sys.argv[3]), float(sys.argv[4]), {}
    task = TextTask(Path(sys.argv[1]), seed, LAYER_COUNT, 16, 4096, ROUND_COUNT, None)
    with (
        multiprocessing.get_context("fork").Pool(task.site_count) as pool,
        start_cluster(task.save_checkpoint, task.site_count + 1, task.cluster_options, f"{ROUND_SECONDS}s") as cluster,
        moefed.torch.Site(cluster.get_site_config(task.site_count), task.model, weights_format="f32") as evaluator,
    ):
        sites = pool.starmap_async(train_site, [(it, cluster.get_site_config(it)) for it in range(task.site_count)])
        version = -1
        while version < ROUND_COUNT:
            version = evaluator.load_latest(version + 1)
            losses[version] = task.evaluate_model(task.model)["loss"]
        columns = ["base_version", "status", "encoding", "weights_format", "steps", "working_set", "sent_experts"]
        run = {
            "format": 1,
            "arm": arm,
            "seed": seed,
            "step_seconds": step_seconds,
            "losses": losses,
            "columns": columns,
            "sites": sites.get(),
        }
    print(json.dumps(run))
