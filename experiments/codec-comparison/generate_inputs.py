"""Writes pairs of f32 files, NAME.base and NAME.trained, for the codec comparison.

Usage: python generate_inputs.py OUTPUT_DIRECTORY

The real inputs come from fine-tuning distilgpt2 on the Python documentation that ships with the interpreter. Each file
holds the feed-forward matrices of one block: 4.7 million parameters.
"""

import copy
import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MODEL_NAME = "distilbert/distilgpt2"
SEQUENCE_LENGTH = 128
SYNTHETIC_LENGTH = 4_000_000


def write_pair(output_directory: Path, name: str, base: torch.Tensor, trained: torch.Tensor) -> None:
    base.float().numpy().tofile(output_directory / f"{name}.base")
    trained.float().numpy().tofile(output_directory / f"{name}.trained")


def get_measured_weights(model: torch.nn.Module) -> torch.Tensor:
    names = ("transformer.h.4.mlp.c_fc.weight", "transformer.h.4.mlp.c_proj.weight")
    return torch.cat([model.get_parameter(name).detach().flatten() for name in names])


def train_copy(
    base_model: torch.nn.Module, tokens: torch.Tensor, learning_rate: float, step_counts: list[int], seed: int
) -> list[torch.Tensor]:
    """Trains the feed-forward layers of the last two blocks, and returns the weights after each of `step_counts`."""
    torch.manual_seed(seed)
    model = copy.deepcopy(base_model).train()
    for name, parameter in model.named_parameters():
        parameter.requires_grad = name.startswith(("transformer.h.4.mlp", "transformer.h.5.mlp"))
    optimizer = torch.optim.AdamW([entry for entry in model.parameters() if entry.requires_grad], lr=learning_rate)
    snapshots = []
    for step in range(1, max(step_counts) + 1):
        offset = int(torch.randint(len(tokens) - SEQUENCE_LENGTH, ()))
        batch = tokens[None, offset : offset + SEQUENCE_LENGTH]
        optimizer.zero_grad()
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        if step in step_counts:
            snapshots.append(get_measured_weights(model))
    return snapshots


def main() -> None:
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True, exist_ok=True)
    generator = np.random.default_rng(0)
    base = torch.from_numpy(0.02 * generator.standard_normal(SYNTHETIC_LENGTH)).float()
    for name, deviation in (("synthetic", 0.0004), ("synthetic-large-step", 0.005)):
        step = torch.from_numpy(deviation * generator.standard_normal(SYNTHETIC_LENGTH))
        write_pair(output_directory, name, base, base + step)

    model = AutoModelForCausalLM.from_pretrained(MODEL_NAME, dtype=torch.float32)
    tokens = torch.tensor(AutoTokenizer.from_pretrained(MODEL_NAME).encode("\n".join(topics.values())))
    base = get_measured_weights(model)
    for learning_rate in (1e-5, 1e-4, 1e-3):
        step_counts = [10, 100]
        for step_count, trained in zip(
            step_counts, train_copy(model, tokens, learning_rate, step_counts, seed=0), strict=True
        ):
            name = f"distilgpt2-lr{learning_rate:.0e}-{step_count}"
            write_pair(output_directory, name, base, trained)
            if (learning_rate, step_count) == (1e-4, 100):
                write_pair(output_directory, f"{name}-bf16-weights", base.bfloat16(), trained.bfloat16())
    site_weights = [train_copy(model, part, 1e-4, [100], seed)[0] for seed, part in enumerate(tokens.chunk(3))]
    write_pair(output_directory, "distilgpt2-lr1e-04-100-mean-of-3", base, torch.stack(site_weights).double().mean(0))


if __name__ == "__main__":
    main()
