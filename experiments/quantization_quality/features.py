"""Runs the frozen trunks once, and stores their activations and the remaining layers in a directory.

python -m experiments.quantization_quality.features text|images DIRECTORY
"""

import gzip
import sys
from pathlib import Path

import numpy as np
import torch
from torch.nn import functional
from transformers import AutoTokenizer, Dinov2Model, LlamaForCausalLM

from examples.language_model.corpora import TEXT_READERS, build_corpus
from examples.language_model.model import PRETRAINED_NAME

TRAINED_LAYER_COUNTS = (1, 2, 4)
TRAINING_PASSAGE_COUNT, HELD_OUT_PASSAGE_COUNT = 400, 48
IMAGE_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
"""From Debian's dataset-fashion-mnist: Xiao, Rasul and Vollgraf, Zalando Research, MIT licence."""
IMAGE_SPLITS = {
    "common_training": ("train", slice(0, 9000)),
    "rare_training": ("train", slice(9000, 10200)),
    "common_test": ("t10k", slice(0, 5000)),
    "rare_test": ("t10k", slice(5000, 10000)),
}


def store_text_features(directory):
    tokenizer = AutoTokenizer.from_pretrained(PRETRAINED_NAME)
    model = LlamaForCausalLM.from_pretrained(PRETRAINED_NAME, dtype=torch.bfloat16).model
    corpora = [build_corpus(domain, tokenizer, HELD_OUT_PASSAGE_COUNT) for domain in TEXT_READERS]
    token_ids = torch.stack([torch.cat([it.held_out, it.training[:TRAINING_PASSAGE_COUNT]]) for it in corpora])
    inputs = {count: [] for count in TRAINED_LAYER_COUNTS}
    for batch in token_ids.flatten(0, 1).split(16):
        hidden_states = model(batch, output_hidden_states=True, use_cache=False).hidden_states
        for count, batches in inputs.items():
            batches.append(hidden_states[-1 - count])
    for count, batches in inputs.items():
        activations = torch.cat(batches).unflatten(0, token_ids.shape[:2])
        torch.save((activations, token_ids), directory / f"text-{count}.pt")


def read_bytes(name, header_size):
    return torch.tensor(np.frombuffer(gzip.decompress((IMAGE_DIRECTORY / name).read_bytes()), np.uint8)[header_size:])


def store_image_features(directory):
    """Store the class token before the last feed-forward block. The rare images are transposed and inverted."""
    model = Dinov2Model.from_pretrained("facebook/dinov2-small")
    block, batches, splits = model.encoder.layer[-1], [], {}
    block.norm2.register_forward_pre_hook(lambda _, inputs: batches.append(inputs[0][:, 0].float().clone()))
    for name, (prefix, rows) in IMAGE_SPLITS.items():
        images = read_bytes(f"{prefix}-images-idx3-ubyte.gz", 16).view(-1, 1, 28, 28)[rows] / 255
        for batch in (1 - images.mT if name.startswith("rare") else images).split(100):
            with torch.autocast("cpu", torch.bfloat16):
                model((functional.interpolate(batch, 56, mode="bilinear").expand(-1, 3, -1, -1) - 0.45) / 0.225)
        splits[name] = torch.cat(batches), read_bytes(f"{prefix}-labels-idx1-ubyte.gz", 8)[rows].long()
        batches.clear()
    torch.save((block.state_dict(), splits), directory / "images.pt")


if __name__ == "__main__":
    with torch.no_grad():
        {"text": store_text_features, "images": store_image_features}[sys.argv[1]](Path(sys.argv[2]))
