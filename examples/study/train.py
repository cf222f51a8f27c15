"""One site of docs/tutorial.md. It classifies each patient's notes by organ system."""

import csv
import os
import zlib
from collections import defaultdict
from pathlib import Path
from typing import Any

import torch
from torch import Tensor
from transformers import AutoConfig, AutoModelForSequenceClassification, AutoTokenizer

import moefed.torch

MAX_TOKEN_COUNT = 64
HELD_OUT_MODULUS = 5

Records = dict[str, Tensor]


def read_patients(path: Path, model_directory: str = "model") -> dict[str, Records]:
    """Read a CSV file with the columns patient, label and note. A patient may have several rows."""
    tokenizer = AutoTokenizer.from_pretrained(model_directory)
    label_indexes = AutoConfig.from_pretrained(model_directory).label2id
    rows_by_patient = defaultdict(list)
    with path.open(encoding="utf-8", newline="") as file:
        for row in csv.DictReader(file):
            rows_by_patient[row["patient"]].append(row)
    patients = {}
    for patient, rows in rows_by_patient.items():
        notes, labels = [row["note"] for row in rows], torch.tensor([label_indexes[row["label"]] for row in rows])
        inputs = tokenizer(notes, padding=True, truncation=True, max_length=MAX_TOKEN_COUNT, return_tensors="pt")
        patients[patient] = {**inputs, "labels": labels}
    return patients


def create_model() -> Any:
    """Build the architecture. moefed loads the weights from the cluster."""
    config = AutoConfig.from_pretrained("model")
    model = AutoModelForSequenceClassification.from_config(config)
    return moefed.torch.upcycle(model, **config.moefed_upcycling).eval()


def compute_loss(model: Any, records: Records) -> Any:
    return model(**records).loss


def compute_metrics(model: Any, records: Records) -> dict[str, Tensor]:
    return {"accuracy": (model(**records).logits.argmax(-1) == records["labels"]).float().mean()}


if __name__ == "__main__":
    patients = read_patients(Path(os.environ["MOEFED_DATASET"]))
    # The split depends only on the identifier, so that no patient affects another's part.
    held_out = {name: patients.pop(name) for name in [*patients] if zlib.crc32(name.encode()) % HELD_OUT_MODULUS == 0}
    bounds = {"accuracy": (0, 1)}
    with moefed.torch.Site("site.toml", create_model) as site:
        for training_round in site.iterate_rounds():
            training_round.evaluate_patients(held_out, compute_metrics, bounds)
            training_round.train_patients(patients, compute_loss)
            training_round.submit()
        site.load_latest()
        site.evaluate_patients(held_out, compute_metrics, bounds)
