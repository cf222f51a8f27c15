"""PY-21: the Lightning callback stops after one pass although the site sets the epochs and the steps.

The site passes `max_epochs=1000, max_steps=48`, and one pass has 16 steps. The control passes `max_epochs=999`.
"""

import sys

import harness
import lightning
import torch

import moefed.torch
from moefed.torch.lightning import DeadlineCallback

STEP_COUNT = 48


class LightningClassifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = harness.MixtureClassifier()

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.network(batch["features"]), batch["label"])

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def check_step_count(is_control):
    module, (features, labels) = LightningClassifier(), harness.create_cohort(512, seed=0)
    rows = [{"features": features[row], "label": labels[row], "patient_id": row} for row in range(len(labels))]
    with (
        harness.start_cluster(module.network, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), module.network) as site,
    ):
        for training_round in site.iterate_rounds(1):
            trainer = lightning.Trainer(
                max_epochs=999 if is_control else 1000,
                max_steps=STEP_COUNT,
                callbacks=[DeadlineCallback(training_round)],
                barebones=True,
            )
            trainer.fit(module, torch.utils.data.DataLoader(rows, batch_size=32))
            training_round.submit()
    if trainer.global_step != STEP_COUNT:
        print(f"FAULT: the round took {trainer.global_step} steps, expected max_steps={STEP_COUNT}")
        sys.exit(1)
    return False


harness.run_script(check_step_count)
