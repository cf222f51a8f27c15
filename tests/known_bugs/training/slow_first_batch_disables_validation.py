"""PY-21: one slow first batch makes the Lightning callback skip every validation, in every round.

The loader's worker takes 4 s to start, and the validation has 300 batches. The round lasts 15 minutes, and the training
and the validation together take seconds. In the control, the worker starts at once.
"""

import sys
import time

import harness
import lightning
import torch
from torch.utils.data import DataLoader

import moefed.torch
from moefed.torch.lightning import DeadlineCallback


class LightningClassifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network, self.validation_count = harness.MixtureClassifier(), 0

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.network(batch["features"]), batch["label"])

    def validation_step(self, batch):
        return self.training_step(batch)

    def on_validation_end(self):
        self.validation_count += 1

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def check_validations(is_control):
    module, (features, labels) = LightningClassifier(), harness.create_cohort(2348, seed=0)
    rows = [{"features": features[row], "label": labels[row], "patient_id": row} for row in range(len(labels))]
    loader = DataLoader(rows[300:], 32, num_workers=1, worker_init_fn=lambda _: time.sleep(0 if is_control else 4))
    with (
        harness.start_cluster(module.network, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), module.network) as site,
    ):
        for training_round in site.iterate_rounds(2):
            trainer = lightning.Trainer(callbacks=[DeadlineCallback(training_round)], barebones=True)
            trainer.fit(module, loader, DataLoader(rows[:300]))
            assert training_round.has_time_left(extra_seconds=600)
            training_round.submit()
            cluster.close_round()
    if module.validation_count < 2:
        print(f"FAULT: {module.validation_count} of 2 rounds were validated, although each had over 600 s left")
        sys.exit(1)
    return False


harness.run_script(check_validations)
