"""QB1b: after `load_best_model_at_end` with fused experts, the embedding rows of a few patients' words are published.

The Trainer restores the first step, which has 128 patients, except for the experts. The words keep the record counts of
all 2,048 patients. The control stops after the first step, so its embedding has the same values.
"""

import sys
import tempfile

import harness
import torch
import transformers

import moefed.torch
from moefed.torch.trainer import DeadlineCallback


def check_published_words(is_control):
    model = harness.create_language_model()
    initial_embedding = model.get_input_embeddings().weight.detach().clone()
    notes = [torch.randperm(40)[:4].tolist() for _ in range(2048)]
    dataset = [{"input_ids": note, "labels": note, "patient_id": index} for index, note in enumerate(notes)]
    # No training note has these words, so their accuracy never improves.
    held_out = [{"input_ids": list(range(40, 48)), "labels": list(range(40, 48))}]
    with (
        tempfile.TemporaryDirectory() as output_directory,
        harness.start_cluster(model, ["--backbone=shared", "--preset=qwen-moe"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        arguments = transformers.TrainingArguments(
            output_directory,
            per_device_train_batch_size=128,
            max_steps=1 if is_control else -1,
            learning_rate=1e-3,
            eval_strategy="steps",
            eval_steps=1,
            save_steps=1,
            save_total_limit=1,
            save_only_model=True,
            load_best_model_at_end=not is_control,
            metric_for_best_model="accuracy",
            disable_tqdm=True,
            use_cpu=True,
        )

        batches = []

        def collate_rows(rows):
            batches.append([row["input_ids"] for row in rows])
            return transformers.default_data_collator(rows)

        def compute_metrics(prediction):
            return {"accuracy": (prediction.predictions[:, :-1].argmax(-1) == prediction.label_ids[:, 1:]).mean()}

        for training_round in site.iterate_rounds(1):
            trainer = transformers.Trainer(
                model,
                arguments,
                data_collator=collate_rows,
                train_dataset=dataset,
                eval_dataset=held_out,
                compute_metrics=compute_metrics,
                callbacks=[DeadlineCallback(training_round)],
            )
            trainer.remove_callback(transformers.PrinterCallback)
            trainer.train()
            try:
                receipt = training_round.submit()
            except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
                print(f"refused before the upload: {error}")
                return False
        print(f"best step {trainer.state.best_global_step}, {receipt.status}, withheld: {receipt.withheld_tensors}")
        if not receipt.is_acknowledged:
            return False
        delta = harness.read_version(cluster, cluster.close_round())["model.embed_tokens.weight"] - initial_embedding
    changed_words = delta.any(1).nonzero().flatten().tolist()
    first_words = [word for note in batches[0] for word in note]
    assert set(changed_words) <= set(first_words), "the embedding has training from after the first step"
    if counts := [count for count in map(first_words.count, changed_words) if count < 64]:
        print(
            f"FAULT: {len(counts)} published embedding rows have at most {min(counts)} to {max(counts)} of 64 records"
        )
        sys.exit(1)
    return False


harness.run_script(check_published_words)
