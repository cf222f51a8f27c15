"""The `DeadlineCallback` of the transformers Trainer."""

from types import MethodType

import peft
import pytest
import torch
import transformers
from torch.nn.functional import cross_entropy

import moefed
from moefed.torch.trainer import DeadlineCallback
from system.harness import create_directory
from system.harness.models import MixtureClassifier, create_language_model, create_notes
from system.harness.processes import run_ranks
from system.own_loop.study import (
    ALL_ROWS,
    PUBLIC,
    QWEN,
    Cohort,
    Study,
    count_tokens,
    create_frozen_head_model,
    kill_process,
    run_killed_process,
)


class TrainerClassifier(MixtureClassifier):
    def forward(self, features, labels):
        return {"loss": cross_entropy(super().forward(features), labels)}


class KillCallback(transformers.TrainerCallback):
    def on_save(self, *arguments, **keywords):
        kill_process()


def create_note_rows(row_count):
    notes = create_notes(row_count, seed=0)
    return [{"input_ids": note, "labels": note, "patient_id": index} for index, note in enumerate(notes)]


def create_feature_rows(row_count):
    cohort = Cohort(row_count)
    return [{"features": cohort.features[row], "labels": 0, "patient_id": row} for row in range(row_count)]


def create_trainer(model, rows, callbacks, held_out_rows=None, **options):
    defaults = {"output_dir": create_directory(), "per_device_train_batch_size": 64, "use_cpu": True}
    arguments = transformers.TrainingArguments(**defaults | options, disable_tqdm=True, report_to=[])
    return transformers.Trainer(model, arguments, train_dataset=rows, eval_dataset=held_out_rows, callbacks=callbacks)


def test_callback_that_is_added_later_makes_one_pass():
    with Study(model := TrainerClassifier()).open_round(model) as training_round:
        trainer = create_trainer(model, create_feature_rows(512), [])
        trainer.add_callback(DeadlineCallback(training_round))
        trainer.train()
        assert count_tokens(training_round.submit()) == 2 * 512


def test_callback_keeps_an_assigned_loss():
    def compute_loss(trainer, model, inputs, **options):
        losses.append(model(**inputs).loss + 0.1)
        return losses[-1]

    model, losses = create_frozen_head_model(), []
    with Study(model, QWEN).open_round(model) as training_round:
        trainer = create_trainer(model, create_note_rows(512), [DeadlineCallback(training_round)])
        trainer.compute_loss = MethodType(compute_loss, trainer)
        trainer.train()
        assert training_round.submit().is_acknowledged
    assert len(losses) == trainer.state.global_step == 8


BEST_MODEL_OPTIONS = {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2, "load_best_model_at_end": True}


def test_best_model_of_four_patients_is_withheld():
    """The held-out patients have another label, so their loss rises with each step."""
    model, rows = TrainerClassifier(), create_feature_rows(256)
    held_out_rows = [row | {"labels": 1} for row in rows[:16]]
    with Study(model).open_round(model) as training_round:
        options = BEST_MODEL_OPTIONS | {"per_device_train_batch_size": 2, "optim": "sgd", "learning_rate": 0.05}
        trainer = create_trainer(model, rows, [DeadlineCallback(training_round)], held_out_rows, **options)
        trainer.train()
        assert trainer.state.best_global_step == 2
        assert training_round.submit().status == "withheld"


def test_best_model_with_fused_experts_is_refused_before_the_training():
    """The Trainer would restore everything except the experts, whose names in the checkpoint differ."""
    study, rows = Study(model := create_frozen_head_model(), QWEN), create_note_rows(256)
    with study.open_round(model) as training_round:
        trainer = create_trainer(model, rows, [DeadlineCallback(training_round)], rows[:4], **BEST_MODEL_OPTIONS)
        with study.expect_refusal(moefed.InvalidInputError, "load_best_model_at_end"):
            trainer.train()
    assert trainer.state.global_step == 0


def create_adapted_model():
    targets = ["experts.gate_up_proj", "experts.down_proj"]
    return peft.get_peft_model(
        create_language_model(), peft.LoraConfig(r=8, target_modules=[], target_parameters=targets)
    )


@pytest.mark.parametrize(
    ("model_kind", "save_steps", "closes_round"),
    [("plain", 12, False), ("plain", 500, False), ("fused", 12, True), ("adapter", 4, False)],
)
def test_resumed_checkpoint_is_refused_and_the_repeated_round_has_all_tokens(model_kind, save_steps, closes_round):
    """With `save_steps=500`, the only checkpoint is that of the last step."""

    def train_round(callbacks=(), is_resumed=False, site_index=0):
        model = create_model()
        with study.open_round(model, site_index=site_index) as training_round:
            options = {"output_dir": study.cluster.directory / f"output-{site_index}", "save_steps": save_steps}
            create_trainer(model, rows, [DeadlineCallback(training_round), *callbacks], **options).train(is_resumed)
            return training_round.submit()

    create_model = {"plain": TrainerClassifier, "fused": create_language_model, "adapter": create_adapted_model}[
        model_kind
    ]
    if model_kind == "plain":
        study, rows, row_tokens = Study(create_model(), site_count=2), create_feature_rows(1024), 2
    else:
        study, rows, row_tokens = Study(create_language_model(), QWEN, PUBLIC, site_count=2), create_note_rows(1024), 22
    run_killed_process(lambda: train_round([KillCallback()]))
    if closes_round:
        train_round(site_index=1)
        study.cluster.close_round()
    with study.expect_write_refusal():
        train_round(is_resumed=True)
    assert count_tokens(train_round()) == row_tokens * len(rows)


def test_repeated_round_and_the_next_train_each_row_once():
    def train_round(callbacks=()):
        def record_step(trainer, model, inputs, *arguments):
            trained_rows.extend(inputs["patient_id"].tolist())
            return transformers.Trainer.training_step(trainer, model, inputs, *arguments)

        with study.open_round(model := TrainerClassifier()) as training_round:
            callbacks = [DeadlineCallback(training_round), *callbacks]
            trainer = create_trainer(model, create_feature_rows(1024), callbacks, max_steps=8, save_steps=7)
            trainer.training_step = MethodType(record_step, trainer)
            trainer.train()
            assert training_round.submit().is_acknowledged
        study.cluster.close_round()

    study, trained_rows = Study(TrainerClassifier(), PUBLIC), []
    run_killed_process(lambda: train_round([KillCallback()]))
    train_round()
    train_round()
    assert sorted(trained_rows) == list(range(1024))


class NoteStream(torch.utils.data.IterableDataset):
    def __iter__(self):
        return (row | {"patient_id": f"MRN-{row['patient_id']}"} for row in create_note_rows(512))


def train_stream_rank(rank, config_path):
    with moefed.torch.Site(config_path, model := create_frozen_head_model(), shared=ALL_ROWS) as site:
        training_round = next(site.iterate_rounds())
        options = {"ddp_backend": "gloo", "ddp_find_unused_parameters": False, "max_steps": 4, "save_strategy": "no"}
        create_trainer(model, NoteStream(), [DeadlineCallback(training_round)], **options).train()
        return str(training_round.submit().status)


def test_stream_with_string_identifiers_trains_on_two_ranks():
    study = Study(create_language_model(), QWEN)
    assert run_ranks(train_stream_rank, study.cluster.get_site_config(0)) == ["accepted"] * 2
