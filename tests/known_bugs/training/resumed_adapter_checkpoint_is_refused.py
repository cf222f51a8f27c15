"""OB6: a `Trainer` with a LoRA adapter cannot resume its round from that round's own checkpoint.

Promises PY-21 and PY-24, and docs/python.md: an adapter checkpoint that was trained from the same weights is accepted.
The site is killed after the checkpoint of step 4, and resumes it in the same round. The control has no adapter.
"""

import multiprocessing
import signal

import peft
import transformers
from harness import create_language_model, create_notes, run_script, start_cluster

import moefed.torch
from moefed.torch.trainer import DeadlineCallback


class KillCallback(transformers.TrainerCallback):
    def on_save(self, *arguments, **keywords):
        signal.raise_signal(signal.SIGKILL)


def train_round(config_path, directory, has_adapter, is_killed):
    model, notes = create_language_model(), create_notes(256, 1)
    if has_adapter:
        names = ["experts.gate_up_proj", "experts.down_proj"]
        model = peft.get_peft_model(model, peft.LoraConfig(r=8, target_modules=[], target_parameters=names))
    dataset = [{"input_ids": note, "labels": note, "patient_id": index} for index, note in enumerate(notes)]
    arguments = transformers.TrainingArguments(
        directory / "output", save_steps=4, per_device_train_batch_size=16, use_cpu=True, disable_tqdm=True
    )
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            callbacks = [DeadlineCallback(training_round), *([KillCallback()] if is_killed else [])]
            transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train(not is_killed)
            assert training_round.submit().is_acknowledged


def has_bug(is_control):
    options = ["--preset=qwen-moe", "--backbone=frozen", "--privacy=public"]
    with start_cluster(create_language_model(), options) as cluster:
        arguments = cluster.get_site_config(0), cluster.directory, not is_control
        process = multiprocessing.get_context("spawn").Process(target=train_round, args=(*arguments, True))
        process.start()
        process.join()
        assert process.exitcode == -signal.SIGKILL
        try:
            train_round(*arguments, False)
        except moefed.ModelMismatchError as error:
            print(f"the resumed round is refused after its training: {error}")
            return True
    return False


if __name__ == "__main__":
    run_script(has_bug)
