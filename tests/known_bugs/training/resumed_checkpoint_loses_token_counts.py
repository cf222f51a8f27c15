"""CORE-08, PY-13: after a crash, `resume_from_checkpoint` submits the whole round's delta with a quarter of its tokens.

The first process is killed after step 12 of 16. The second resumes the Trainer's checkpoint in the same round. The
client accepts that checkpoint, and counts only the last 4 steps. The control trains the round again from its start.
"""

import multiprocessing
import os
import signal
import sys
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


def train_round(config_path, output_directory, callbacks=(), is_resumed=False):
    model, (features, labels) = TrainerClassifier(), harness.create_cohort(ROW_COUNT, seed=0)
    rows = [{"features": features[row], "labels": labels[row], "patient_id": row} for row in range(ROW_COUNT)]
    arguments = transformers.TrainingArguments(
        output_directory, per_device_train_batch_size=128, save_steps=12, disable_tqdm=True, use_cpu=True
    )
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            callbacks = [DeadlineCallback(training_round), *callbacks]
            trainer = transformers.Trainer(model, arguments, train_dataset=rows, callbacks=callbacks)
            trainer.train(resume_from_checkpoint=is_resumed)
            return training_round.submit()


def check_token_count(is_control):
    torch.manual_seed(0)
    with (
        tempfile.TemporaryDirectory() as output_directory,
        harness.start_cluster(model := TrainerClassifier(), ["--backbone=shared"]) as cluster,
    ):
        paths = cluster.get_site_config(0), output_directory
        process = multiprocessing.get_context("fork").Process(target=train_round, args=(*paths, [KillCallback()]))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        try:
            receipt = train_round(*paths, is_resumed=not is_control)
        except moefed.InvalidInputError as error:
            print(f"refused before the upload: {error}")
            return False
        delta = harness.read_version(cluster, cluster.close_round())["head.weight"] - model.head.weight.detach()
    print(f"{receipt.status}; the head's published delta has the norm {delta.norm():.5f}")
    if (token_count := sum(receipt.selection.tokens.values())) != 2 * ROW_COUNT:
        print(f"FAULT: the delta of 16 steps was sent with {token_count} tokens, expected {2 * ROW_COUNT}")
        sys.exit(1)
    return False


harness.run_script(check_token_count)
