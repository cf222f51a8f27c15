"""PRIV-15, PRIV-16: `load_best_model_at_end` with a transformers MoE publishes the words of one patient's note.

The checkpoint names each expert's tensors, and the model fuses them, so the Trainer restores everything except the
experts. The client does not recognize that partial rollback. The best step is the first, so the embedding's delta is
that of one patient, and it is sent under the counts of all 256. The control keeps the last weights.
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
    notes = [torch.randperm(40)[:20].tolist() for _ in range(256)]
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
            per_device_train_batch_size=1,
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

        def compute_metrics(prediction):
            return {"accuracy": (prediction.predictions[:, :-1].argmax(-1) == prediction.label_ids[:, 1:]).mean()}

        for training_round in site.iterate_rounds(1):
            trainer = transformers.Trainer(
                model,
                arguments,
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
    if patients := [index for index, note in enumerate(notes) if sorted(note[:-1]) == changed_words]:
        print(f"FAULT: the changed rows of the published embedding are exactly the words of patient {patients}")
        sys.exit(1)
    return False


harness.run_script(check_published_words)
