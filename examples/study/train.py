"""One site of docs/local-study.md. Its notes are synthetic."""

import os
import random

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, logging

import moefed.torch

logging.disable_progress_bar()
random.seed(int(os.environ["MOEFED_SITE_INDEX"]))
symptoms = random.sample(["fever", "cough", "rash", "nausea", "headache", "fatigue", "chest pain", "dizziness"], 4)
notes = [f"Age {20 + row % 70}, {random.choice(symptoms)} for {random.randint(2, 9)} days." for row in range(500)]
held_out_notes, training_notes = notes[:100], notes[100:]
model, tokenizer = AutoModelForCausalLM.from_pretrained("model"), AutoTokenizer.from_pretrained("model")


def compute_loss(texts: list[str]) -> torch.Tensor:
    batch = tokenizer(texts, padding=True, return_tensors="pt")
    return model(**batch, labels=batch.input_ids.masked_fill(batch.attention_mask == 0, -100)).loss


@torch.no_grad()
def evaluate_model() -> dict[str, float]:
    model.eval()
    return {"loss": compute_loss(held_out_notes).item()}


model.lm_head.requires_grad_(False)  # Its rows would reveal rare words.
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], model, shared={"model": "all_rows"}) as site:
    for training_round in site.iterate_rounds():
        training_round.load_experts()
        training_round.report_metrics(evaluate_model(), record_count=len(held_out_notes))
        model.train()
        for texts in training_round.iterate_batches(training_notes, range(len(training_notes)), batch_size=40):
            optimizer.zero_grad()
            compute_loss(texts).backward()
            optimizer.step()
        training_round.submit()
    version = site.load_latest()
    site.report_metrics(evaluate_model(), version=version, record_count=len(held_out_notes))
