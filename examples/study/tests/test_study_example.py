"""The local run of docs/tutorial.md, with a tiny random model and two sites."""

import json
import re
import shutil
import string
import subprocess
import sys
from importlib.metadata import version
from pathlib import Path

import torch
from safetensors.torch import load_file
from transformers import BertConfig, BertModel, BertTokenizer

from moefed.testing import find_binary

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[1]


def save_dense_model(directory):
    tokens = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *string.ascii_lowercase]
    tokens += [f"##{letter}" for letter in string.ascii_lowercase]
    BertTokenizer(vocab={token: index for index, token in enumerate(tokens)}).save_pretrained(directory)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 1}
    torch.manual_seed(0)
    BertModel(BertConfig(vocab_size=len(tokens), **sizes)).save_pretrained(directory)


def test_package_trains_privately_and_its_export_loads(tmp_path):
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "my-study")

    def run_command(*command):
        return subprocess.check_output(command, cwd=directory, text=True, timeout=600)

    save_dense_model(tmp_path / "dense")
    run_command(sys.executable, "prepare.py", tmp_path / "dense")
    # The agent installs no version that its interpreter has, so the test needs no package index.
    (directory / "requirements.txt").write_text(f"transformers=={version('transformers')} --hash=sha256:{'0' * 64}\n")
    options = "--dataset data/{site}.csv --sites 2 --nodes 3 --privacy differential --rounds 2 --round-duration 10s"
    result = json.loads(run_command(find_binary(), "run", ".", *options.split(), "--output", "trained", "--json"))

    assert any("accuracy" in evaluation["means"] for evaluation in result["metrics"]["versions"])
    initial, trained = (load_file(directory / name / "model.safetensors") for name in ("model", "trained"))
    changed_names = {name for name in initial if not torch.equal(initial[name], trained[name])}
    assert "classifier.weight" in changed_names and any(".experts." in name for name in changed_names)
    assert all(name.startswith(("classifier.", "bert.encoder.layer.0.intermediate.")) for name in changed_names)
    assert re.search(r"Accuracy: \d+\.\d%", run_command(sys.executable, "evaluate.py", "trained"))
