"""The callbacks end a framework's loop when the round closes, and its training is then submitted."""

import lightning
import pytest
import torch
import transformers

import moefed.torch.lightning
import moefed.torch.trainer
from plain_model import wait_until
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
        remove_unused_columns=False,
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
