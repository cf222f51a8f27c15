"""OM10: the checkpoint of a closed round is accepted in the next one, if its round first trained only the router.

Promise PY-12: a write that moves a tenth or more of the way back to an earlier version raises `InvalidInputError`, also
after a restart. This is OB2 with two steps in which all other parameters are frozen. The control freezes nothing.
"""

import multiprocessing
import signal

import torch
import transformers
from harness import create_language_model, read_version, run_script, start_cluster

import moefed.torch
from moefed.torch.trainer import DeadlineCallback

ROW_COUNT, WORD_STRIDES = 512, (5, 7, 11)
"""Each site's notes follow another rule."""


class KillCallback(transformers.TrainerCallback):
    def on_save(self, *arguments, **keywords):
        signal.raise_signal(signal.SIGKILL)


class UnfreezeCallback(transformers.TrainerCallback):
    def on_step_begin(self, arguments, state, control, model, **keywords):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(state.global_step >= 2 or name.endswith("mlp.gate.weight"))


def train_round(config_path, output_directory, site_index, has_phases=False, is_killed=False, is_resumed=False):
    first_words = torch.randint(48, (ROW_COUNT, 1), generator=torch.Generator().manual_seed(site_index))
    model, notes = create_language_model(), (first_words + WORD_STRIDES[site_index] * torch.arange(12)) % 48
    dataset = [{"input_ids": note, "labels": note, "patient_id": index} for index, note in enumerate(notes)]
    arguments = transformers.TrainingArguments(
        output_directory, learning_rate=1e-3, save_steps=16, per_device_train_batch_size=16, use_cpu=True
    )
    arguments.disable_tqdm = True
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            callbacks = [DeadlineCallback(training_round), *([KillCallback()] if is_killed else [])]
            callbacks += [UnfreezeCallback()] if has_phases else []
            transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train(is_resumed)
            assert training_round.submit().is_acknowledged


def has_bug(is_control):
    options = ["--preset=qwen-moe", "--backbone=shared"]
    with start_cluster(create_language_model(), options, site_count=3) as cluster:
        arguments = [(cluster.get_site_config(it), cluster.directory / f"output-{it}", it) for it in range(3)]
        process = multiprocessing.get_context("spawn").Process(
            target=train_round, args=(*arguments[0], not is_control, True)
        )
        process.start()
        train_round(*arguments[1])
        train_round(*arguments[2])
        process.join()
        assert process.exitcode == -signal.SIGKILL
        cluster.close_round()
        try:
            train_round(*arguments[0], not is_control, is_resumed=True)
        except moefed.InvalidInputError as error:
            print(f"refused before the upload: {error}")
            return False
        versions = [read_version(cluster, it) for it in range(cluster.close_round() + 1)]
    initial, first, second = (torch.cat([it[name].flatten() for name in sorted(it)]) for it in versions)
    kept_share = ((second - initial) @ (first - initial) / (first - initial).square().sum()).item()
    print(f"version 2 has {kept_share:.2f} times the other sites' update of round 1, expected at least 0.9")
    return kept_share < 0.9


if __name__ == "__main__":
    run_script(has_bug)
