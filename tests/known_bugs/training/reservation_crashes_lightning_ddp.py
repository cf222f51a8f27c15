"""PY-25: the operator's reservation crashes a site that trains with Lightning's `strategy="ddp"`.

Every expert has tokens in each batch, so the site needs no `find_unused_parameters`. The fix of T37 applies only if the
model that `Site` receives contains the DDP wrapper, but Lightning creates it inside each round. A site that wraps its
model after `Site`, as docs/training.md allows, fails likewise. The control has no reservation.
"""

import os

import harness
import lightning
import torch
from lightning.pytorch.plugins.environments import TorchElasticEnvironment

import moefed.torch
from moefed.torch.lightning import DeadlineCallback

ROW_COUNT = 1024


class LightningClassifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.network = harness.MixtureClassifier()

    def training_step(self, batch):
        return torch.nn.functional.cross_entropy(self.network(batch["features"]), batch["label"])

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def train_rank(rank, config_path):
    os.environ["GROUP_RANK"] = "0"
    module, (features, labels) = LightningClassifier(), harness.create_cohort(ROW_COUNT, seed=0)
    rows = [{"features": features[row], "label": labels[row], "patient_id": row} for row in range(ROW_COUNT)]
    try:
        with moefed.torch.Site(config_path, module.network) as site:
            training_round = next(site.iterate_rounds(1))
            trainer = lightning.Trainer(
                accelerator="cpu",
                devices=2,
                strategy="ddp",
                plugins=[TorchElasticEnvironment()],
                callbacks=[DeadlineCallback(training_round)],
                barebones=True,
            )
            trainer.fit(module, torch.utils.data.DataLoader(rows, batch_size=64))
            return str(training_round.submit().status)
    except RuntimeError as error:
        if "parameters that were not used" not in str(error):
            raise
        return f"RuntimeError: {str(error)[:100]}"


def has_bug(is_control):
    torch.manual_seed(0)
    options = ["--backbone=shared", *([] if is_control else ["--reserve=2,3=site-000"])]
    with harness.start_cluster(harness.MixtureClassifier(), options) as cluster:
        results = harness.run_ranks(train_rank, str(cluster.get_site_config(0)))
    print("rank 0:", results[0])
    return results[0] != "accepted"


if __name__ == "__main__":
    harness.run_script(has_bug)
