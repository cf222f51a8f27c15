"""The `DeadlineCallback` of Lightning."""

import time

import lightning
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

from moefed.torch.lightning import DeadlineCallback
from system.harness.models import MixtureClassifier
from system.own_loop.study import Cohort, Study


class LightningClassifier(lightning.LightningModule):
    def __init__(self, stops_early=False):
        super().__init__()
        self.network, self.stops_early, self.validation_count = MixtureClassifier(), stops_early, 0

    def training_step(self, batch):
        self.trainer.should_stop |= self.stops_early
        return cross_entropy(self.network(batch["features"]), batch["label"])

    def validation_step(self, batch):
        return self.training_step(batch)

    def on_validation_end(self):
        self.validation_count += 1

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())


def create_rows(row_count):
    cohort = Cohort(row_count)
    return [
        {"features": cohort.features[row], "label": cohort.labels[row], "patient_id": row} for row in range(row_count)
    ]


def create_trainer(training_round, **options):
    return lightning.Trainer(accelerator="cpu", callbacks=[DeadlineCallback(training_round)], barebones=True, **options)


@pytest.mark.parametrize("options", [{"max_epochs": 1000, "max_steps": 48}, {"min_epochs": 3}], ids=str)
def test_explicit_limits_replace_the_single_pass(options):
    module = LightningClassifier(stops_early="min_epochs" in options)
    with Study(module.network).open_round(module.network) as training_round:
        (trainer := create_trainer(training_round, **options)).fit(module, DataLoader(create_rows(512), batch_size=32))
        assert training_round.submit().is_acknowledged
    assert trainer.global_step == 48


def test_slow_first_batch_does_not_disable_the_validation():
    module, rows = LightningClassifier(), create_rows(2348)
    loader = DataLoader(rows[300:], 32, num_workers=1, worker_init_fn=lambda _: time.sleep(4))
    study = Study(module.network)
    with study.open_site(module.network) as site:
        for training_round in site.iterate_rounds(2):
            create_trainer(training_round).fit(module, loader, DataLoader(rows[:300]))
            assert training_round.has_time_left(extra_seconds=600)
            training_round.submit()
            study.cluster.close_round()
    assert module.validation_count >= 2


def test_teardown_that_moves_the_model_is_no_write():
    """float64 stands for the device, which `Strategy.teardown` leaves by calling `cpu`."""
    module = LightningClassifier()
    module.cpu = module.float
    with Study(module.network).open_round(module.network) as training_round:
        create_trainer(training_round, precision="64-true").fit(module, DataLoader(create_rows(512), batch_size=256))
        assert training_round.submit().status == "accepted"
