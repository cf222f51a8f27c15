"""PY-09, PY-13: after a crash between the Trainer's last checkpoint and `submit`, the resumed round is not submitted.

The changelog says that a round resumed from a checkpoint keeps its token counts. They are restored only at the next
optimizer step, and a finished run takes none. `submit` raises "no expert has tokens" after each restart. In the
control, the first process is killed after step 12 of 16.
"""

import multiprocessing
import os
import signal
import tempfile

import harness
import torch
import transformers

import moefed.torch
from moefed.torch.trainer import DeadlineCallback

ROW_COUNT = 2048


class TrainerClassifier(harness.MixtureClassifier):
    def forward(self, features, labels):
        return {"loss": torch.nn.functional.cross_entropy(super().forward(features), labels)}


class KillCallback(transformers.TrainerCallback):
    def on_save(self, *arguments, **keywords):
        os.kill(os.getpid(), signal.SIGKILL)


def train_round(config_path, output_directory, save_steps, is_resumed):
    model, (features, labels) = TrainerClassifier(), harness.create_cohort(ROW_COUNT, seed=0)
    rows = [{"features": features[row], "labels": labels[row], "patient_id": row} for row in range(ROW_COUNT)]
    arguments = transformers.TrainingArguments(
        output_directory, per_device_train_batch_size=128, save_steps=save_steps, disable_tqdm=True, use_cpu=True
    )
    with moefed.torch.Site(config_path, model) as site:
        training_round = next(site.iterate_rounds(1))
        callbacks = [DeadlineCallback(training_round), *([] if is_resumed else [KillCallback()])]
        trainer = transformers.Trainer(model, arguments, train_dataset=rows, callbacks=callbacks)
        trainer.train(resume_from_checkpoint=is_resumed)
        return training_round.submit()


def has_bug(is_control):
    torch.manual_seed(0)
    with (
        tempfile.TemporaryDirectory() as output_directory,
        harness.start_cluster(TrainerClassifier(), ["--backbone=shared", "--public-data"]) as cluster,
    ):
        # With the default of 500, the Trainer saves only after its last step.
        arguments = cluster.get_site_config(0), output_directory, 12 if is_control else 500
        process = multiprocessing.get_context("fork").Process(target=train_round, args=(*arguments, False))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        try:
            receipt = train_round(*arguments, True)
        except moefed.InvalidInputError as error:
            print(f"submit raised: {error}")
            return True
    token_count = sum(receipt.selection.tokens.values())
    print(f"{receipt.status} with {token_count} tokens, expected {2 * ROW_COUNT}")
    return token_count != 2 * ROW_COUNT


harness.run_script(has_bug)
