"""The callbacks make a framework's run one round's training: its records, its rows, its optimizer and its end."""

import os
from types import SimpleNamespace

import lightning
import pytest
import torch
import transformers

import moefed.torch.lightning
import moefed.torch.trainer
from plain_model import create_plain_model, wait_until
from planted_notes import create_mixtral
from test_transformers import create_model

TOKEN_IDS = torch.randint(2, 48, (1024, 24), generator=torch.Generator().manual_seed(0))
DATASET = [{"input_ids": row, "labels": row, "patient_id": index} for index, row in enumerate(TOKEN_IDS)]
BATCH_SIZE = 32


def train_with_transformers(model, training_round, begin_batch, directory):
    class SiteTrainer(transformers.Trainer):
        def compute_loss(self, model, inputs, *arguments, **keywords):
            begin_batch(inputs.pop("patient_id"))
            return super().compute_loss(model, inputs, *arguments, **keywords)

    arguments = transformers.TrainingArguments(
        directory,
        per_device_train_batch_size=BATCH_SIZE,
        gradient_accumulation_steps=2,
        save_strategy="no",
        use_cpu=True,
    )
    callbacks = [moefed.torch.trainer.DeadlineCallback(training_round)]
    return SiteTrainer(model, arguments, train_dataset=DATASET, callbacks=callbacks).train().global_step


def train_with_lightning(model, training_round, begin_batch, directory):
    class SiteModule(lightning.LightningModule):
        def training_step(self, batch, _):
            begin_batch(batch.pop("patient_id"))
            return self.model(**batch).loss

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    module, callbacks = SiteModule(), [moefed.torch.lightning.DeadlineCallback(training_round)]
    module.model = model
    options = {"accelerator": "cpu", "barebones": True, "max_epochs": 3, "accumulate_grad_batches": 2}
    trainer = lightning.Trainer(default_root_dir=directory, callbacks=callbacks, **options)
    trainer.fit(module, torch.utils.data.DataLoader(DATASET, BATCH_SIZE))
    return trainer.global_step


@pytest.mark.parametrize("train", [train_with_transformers, train_with_lightning])
def test_training_ends_with_the_step_in_which_the_round_closes(start_cluster, tmp_path, train):
    model, other_model = create_model("mixtral", 0), create_model("mixtral", 1)
    model.save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=frozen", has_floors=True)
    batch_sizes = []

    def begin_batch(patient_ids):
        training_round.add_records(patient_ids)
        batch_sizes.append(len(patient_ids))
        if len(batch_sizes) == 5:
            cluster.close_round()
            wait_until(lambda: not training_round.has_time_left())

    with moefed.torch.Site(cluster.get_site_config(1), other_model) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records(range(256))
        other_model(TOKEN_IDS[:256], labels=TOKEN_IDS[:256]).loss.backward()
        torch.optim.SGD(other_model.parameters()).step()
        training_round.submit()
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        assert train(model, training_round, begin_batch, str(tmp_path)) == 3
        assert batch_sizes == [BATCH_SIZE] * 6
        # The last of the 24 positions has no label. Two layers route each of the others to two experts.
        assert sum(training_round.get_token_counts().values()) == 6 * BATCH_SIZE * 23 * 2 * 2
        assert training_round.submit().status == "deferred"


ROWS = [{"row": row, "mrn": f"patient-{row}", "note": "unused"} for row in range(320)]


class RecordingModule(lightning.LightningModule):
    """Serves both frameworks. Each validation batch advances `clock` by 100 s."""

    def __init__(self):
        super().__init__()
        self.model, self.rows, self.random_numbers = create_plain_model(seed=1), [], []
        self.clock = SimpleNamespace(seconds=0, monotonic=lambda: self.clock.seconds)

    def forward(self, row, return_loss=True):
        if self.training:
            self.rows += row.tolist()
            self.random_numbers.append(torch.rand(1).item())
        else:
            self.clock.seconds += 100
        return {"loss": self.model(torch.randn(len(row), 8), torch.zeros_like(row)).square().mean()}

    def training_step(self, batch, _):
        return self(batch["row"])["loss"]

    def validation_step(self, batch, _):
        self.log("loss", self(batch["row"])["loss"], batch_size=1)

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters())
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "monitor": "loss"}}


def run_default_trainer(module, training_round, directory):
    options = {"per_device_train_batch_size": 16, "gradient_accumulation_steps": 2, "eval_strategy": "epoch"}
    arguments = transformers.TrainingArguments(directory, use_cpu=True, **options)
    callbacks = [moefed.torch.trainer.DeadlineCallback(training_round, id_column="mrn")]
    trainer = transformers.Trainer(module, arguments, train_dataset=ROWS, eval_dataset=ROWS[:4], callbacks=callbacks)
    trainer.train()
    return trainer.optimizer


def run_default_lightning(module, training_round, directory, **loader_options):
    lightning.seed_everything(0)
    callbacks = [moefed.torch.lightning.DeadlineCallback(training_round, id_column="mrn")]
    callbacks.append(lightning.pytorch.callbacks.EarlyStopping("loss"))
    options = {"accelerator": "cpu", "accumulate_grad_batches": 2, "num_sanity_val_steps": 0, "logger": False}
    options |= {"strategy": "ddp", "devices": 2} if os.environ.get("LOCAL_WORLD_SIZE") == "2" else {}
    trainer = lightning.Trainer(default_root_dir=directory, callbacks=callbacks, **options)
    trainer.fit(
        module, torch.utils.data.DataLoader(ROWS, 16, **loader_options), torch.utils.data.DataLoader(ROWS[:4], 4)
    )
    return trainer.optimizers[0]


def run_lightning_with_workers(*arguments):
    return run_default_lightning(*arguments, shuffle=True, num_workers=1)


@pytest.mark.parametrize("run_framework", [run_default_trainer, run_default_lightning, run_lightning_with_workers])
def test_each_run_continues_the_previous_one_and_validates_only_in_time(
    start_cluster, tmp_path, monkeypatch, run_framework
):
    cluster, module = start_cluster(create_plain_model(seed=0), has_floors=True), RecordingModule()
    monkeypatch.setattr("moefed.torch.loop.framework.time", module.clock)
    # The total of rows at which each round's time ends, and the time that it leaves for a validation.
    limits, outcomes = [(96, 0), (192, 0), (320, 0), (9999, 150), (9999, 50)], []
    with moefed.torch.Site(cluster.get_site_config(0), module.model) as site:
        for limit, training_round in zip(limits, site.iterate_rounds(), strict=False):
            training_round.has_time_left = lambda background, extra_seconds=0, limit=limit: (
                len(module.rows) < limit[0] and extra_seconds <= limit[1]
            )
            optimizer = run_framework(module, training_round, str(tmp_path))
            step_count = int(optimizer.state[module.model.gate.weight]["step"])
            outcomes.append((training_round.submit().selection.tokens[0], step_count, module.clock.seconds // 100))
            cluster.close_round()
    assert outcomes == [(96, 3, 0), (96, 6, 0), (128, 10, 0), (320, 20, 1), (320, 30, 1)]
    assert sorted(module.rows[:320]) == sorted(module.rows[320:640]) == list(range(320))
    assert len(set(module.random_numbers)) == len(module.random_numbers)


@pytest.mark.parametrize(("limits", "expected_step_count"), [({}, 10), ({"max_epochs": 1000}, 25)])
def test_lightning_keeps_explicit_epochs_and_validates_after_a_slow_first_batch(
    start_cluster, tmp_path, monkeypatch, limits, expected_step_count
):
    cluster, module = start_cluster(create_plain_model(seed=0)), RecordingModule()
    monkeypatch.setattr("moefed.torch.loop.framework.time", module.clock)
    module.on_train_batch_start = lambda *_: setattr(module.clock, "seconds", max(module.clock.seconds, 60))
    with moefed.torch.Site(cluster.get_site_config(0), module.model) as site:
        training_round = next(site.iterate_rounds())
        training_round.has_time_left = lambda background, extra_seconds=0: len(module.rows) < 800 and extra_seconds < 1
        callbacks = [moefed.torch.lightning.DeadlineCallback(training_round)]
        options = {"accelerator": "cpu", "num_sanity_val_steps": 0, "logger": False} | limits
        trainer = lightning.Trainer(default_root_dir=tmp_path, callbacks=callbacks, **options)
        trainer.fit(module, torch.utils.data.DataLoader(ROWS, 32), torch.utils.data.DataLoader(ROWS[:4], 4))
    assert (trainer.global_step, module.clock.seconds // 100) == (expected_step_count, 1)


@pytest.mark.parametrize(
    ("select_dataset", "limits"),
    [
        pytest.param(lambda epoch: ROWS, {"limit_train_batches": 5}, id="same dataset"),
        pytest.param(lambda epoch: list(ROWS), {"limit_train_batches": 5}, id="rebuilt dataset"),
        pytest.param(lambda epoch: ROWS[64:] if epoch else ROWS[:64], {}, id="two datasets"),
    ],
)
def test_lightning_continues_the_pass_of_a_reloaded_loader(start_cluster, tmp_path, select_dataset, limits):
    cluster, module = start_cluster(create_plain_model(seed=0), has_floors=True), RecordingModule()
    module.train_dataloader = lambda: torch.utils.data.DataLoader(select_dataset(module.current_epoch), 16)
    module.configure_optimizers = lambda: torch.optim.AdamW(module.parameters())
    options = {"accelerator": "cpu", "barebones": True, "max_epochs": 2, "reload_dataloaders_every_n_epochs": 1}
    with moefed.torch.Site(cluster.get_site_config(0), module.model) as site:
        for limit, training_round in zip((192, 384), site.iterate_rounds(), strict=False):
            training_round.has_time_left = lambda background, limit=limit: len(module.rows) < limit
            callbacks = [moefed.torch.lightning.DeadlineCallback(training_round, id_column="mrn")]
            lightning.Trainer(default_root_dir=tmp_path, callbacks=callbacks, **options, **limits).fit(module)
            training_round.submit()
            cluster.close_round()
    assert set(module.rows) == set(range(320))


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_lightning_repeats_no_row_in_three_partial_epochs(start_cluster, tmp_path, is_rebuilt, is_shuffled):
    cluster, module = start_cluster(create_plain_model(seed=0)), RecordingModule()
    module.train_dataloader = lambda: torch.utils.data.DataLoader(list(ROWS) if is_rebuilt else ROWS, 16, is_shuffled)
    module.configure_optimizers = lambda: torch.optim.AdamW(module.parameters())
    options = {"accelerator": "cpu", "barebones": True, "max_epochs": 3, "reload_dataloaders_every_n_epochs": 1}
    with moefed.torch.Site(cluster.get_site_config(0), module.model) as site:
        training_round = next(site.iterate_rounds())
        training_round.has_time_left = lambda background: True
        callbacks = [moefed.torch.lightning.DeadlineCallback(training_round)]
        lightning.Trainer(default_root_dir=tmp_path, callbacks=callbacks, limit_train_batches=6, **options).fit(module)
    assert len(module.rows) == len(set(module.rows)) == 3 * 6 * 16


def test_lightning_resumes_a_checkpoint_after_its_rows(start_cluster, tmp_path):
    cluster, module = start_cluster(create_plain_model(seed=0)), RecordingModule()
    module.configure_optimizers = lambda: torch.optim.AdamW(module.parameters())
    options = {"accelerator": "cpu", "logger": False, "default_root_dir": tmp_path}
    with moefed.torch.Site(cluster.get_site_config(0), module.model) as site:
        training_round = next(site.iterate_rounds())
        for max_steps, checkpoint_path in ((3, None), (10, tmp_path / "step=3.ckpt")):
            callbacks = [
                moefed.torch.lightning.DeadlineCallback(training_round),
                lightning.pytorch.callbacks.ModelCheckpoint(tmp_path, "{step}", every_n_train_steps=3),
            ]
            trainer = lightning.Trainer(callbacks=callbacks, max_steps=max_steps, **options)
            trainer.fit(module, torch.utils.data.DataLoader(ROWS, 32), ckpt_path=checkpoint_path)
    assert module.rows == list(range(320))


def test_trainer_refuses_to_restore_a_checkpoint_that_has_other_names_than_the_model(tmp_path):
    options = {"eval_strategy": "epoch", "save_strategy": "epoch", "load_best_model_at_end": True, "use_cpu": True}
    arguments, callback = (
        transformers.TrainingArguments(tmp_path, **options),
        moefed.torch.trainer.DeadlineCallback(None),
    )
    trainer = transformers.Trainer(
        create_mixtral(16), arguments, train_dataset=DATASET, eval_dataset=DATASET, callbacks=[callback]
    )
    with pytest.raises(moefed.InvalidInputError, match="load_best_model_at_end would restore only a part"):
        trainer.train()
