"""A method that no pass calls names the global cohort, so every patient's pass copies all patients' records back.

`train_dataloader` of a LightningModule is such a method. The control deletes the method.
"""

import os
import sys
import time
from contextlib import suppress

import torch
from harness import ClinicModel, create_patients, parse_control_flag, start_cluster

import moefed.torch

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

PATIENTS = create_patients(1500)


class LoaderModel(ClinicModel):
    def train_dataloader(self):
        return torch.utils.data.DataLoader(list(PATIENTS.values()))


def measure_cpu_seconds(model):
    with (
        start_cluster(model, "--backbone=shared", round_duration="10m") as cluster,
        suppress(KeyboardInterrupt),
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round, start = next(site.iterate_rounds()), time.thread_time()
        training_round.evaluate_patients(PATIENTS, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)})
        cpu_seconds = time.thread_time() - start
        raise KeyboardInterrupt  # A normal exit would wait for the report's release time.
    return cpu_seconds


if parse_control_flag(__doc__):
    del LoaderModel.train_dataloader
expected, actual = measure_cpu_seconds(ClinicModel()), measure_cpu_seconds(LoaderModel())
print(f"the passes of {len(PATIENTS)} patients took {actual:.1f} s of CPU time, expected about {expected:.1f} s")
raise SystemExit(int(actual > 4 * expected))
