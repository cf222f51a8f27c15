"""TB6: after `resume_from_checkpoint`, the next round repeats rows while others have never been trained.

Two rounds of 8 steps must train each of the 16 batches once. The site is killed after the checkpoint of step 7, and
resumes it in the same round. The control has no kill.
"""

import multiprocessing
import signal

import transformers
from harness import create_language_model, create_notes, run_script, start_cluster

import moefed.torch
from moefed.torch.trainer import DeadlineCallback

ROW_COUNT = 256


class KillCallback(transformers.TrainerCallback):
    def on_save(self, *arguments, **keywords):
        signal.raise_signal(signal.SIGKILL)


def train_round(config_path, directory, is_killed=False, is_resumed=False):
    class RecordingTrainer(transformers.Trainer):
        def training_step(self, model, inputs, *arguments):
            with (directory / "rows.txt").open("a") as file:
                print(*inputs["patient_id"].tolist(), file=file)
            return super().training_step(model, inputs, *arguments)

    model, notes = create_language_model(), create_notes(ROW_COUNT, 1)
    dataset = [{"input_ids": note, "labels": note, "patient_id": index} for index, note in enumerate(notes)]
    arguments = transformers.TrainingArguments(
        directory / "output", max_steps=8, save_steps=7, per_device_train_batch_size=16, use_cpu=True, disable_tqdm=True
    )
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            callbacks = [DeadlineCallback(training_round), *([KillCallback()] if is_killed else [])]
            RecordingTrainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train(is_resumed)
            assert training_round.submit().is_acknowledged


def has_bug(is_control):
    options = ["--preset=qwen-moe", "--backbone=frozen", "--privacy=public"]
    with start_cluster(create_language_model(), options) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory
        if not is_control:
            process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL
        train_round(*arguments, is_resumed=not is_control)
        cluster.close_round()
        train_round(*arguments)
        rows = (cluster.directory / "rows.txt").read_text().split()
    assert len(rows) == ROW_COUNT
    print(f"the two rounds trained {len(set(rows))} distinct rows, expected {ROW_COUNT}")
    return len(set(rows)) < ROW_COUNT


if __name__ == "__main__":
    run_script(has_bug)
