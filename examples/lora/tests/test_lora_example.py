"""The example under torchrun, on a small model and synthetic text."""

import os
import subprocess
import sys
from pathlib import Path

import torch
import transformers
from safetensors.torch import load_file

from moefed.testing import LocalCluster


def test_two_ranks_lower_the_loss_through_the_experts_alone(tmp_path):
    directory, tokenizer = tmp_path / "model", transformers.ByT5Tokenizer()
    sizes = {"hidden_size": 16, "moe_intermediate_size": 8, "num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.Qwen3MoeConfig(
        **sizes,
        vocab_size=len(tokenizer),
        num_hidden_layers=1,
        num_experts=4,
        num_experts_per_tok=2,
        initializer_range=0.2,
    )
    torch.manual_seed(0)
    initial = transformers.Qwen3MoeForCausalLM(config)
    initial.save_pretrained(directory)
    tokenizer.save_pretrained(directory)
    notes = [f"synthetic note {index}: the quick brown fox jumps over the lazy dog" for index in range(256)]
    (tmp_path / "notes.txt").write_text("\n".join(notes))
    initial_tensors = {name: tensor.clone() for name, tensor in load_file(directory / "model.safetensors").items()}
    with LocalCluster(tmp_path / "cluster", directory, options=["--preset=qwen-moe", "--backbone=frozen"]) as cluster:
        command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        command += ["--nproc-per-node=2", Path(__file__).parents[1] / "train_site.py", f"--model={directory}"]
        command += [f"--config={cluster.get_site_config(0)}", f"--data={tmp_path / 'notes.txt'}"]
        command += ["--rounds=1", "--max-steps=8", "--batch-size=16"]
        environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "CUDA_VISIBLE_DEVICES": ""}
        output = subprocess.check_output(command, env=environment, text=True, timeout=300)
        assert "base version 0: accepted, 4 experts" in output
        cluster.export_model(cluster.close_round(), directory / "model.safetensors")
    for name, tensor in load_file(directory / "model.safetensors").items():
        assert torch.equal(tensor, initial_tensors[name]) == (".experts." not in name), name
    token_ids = tokenizer(notes[:1], return_tensors="pt").input_ids
    trained = transformers.Qwen3MoeForCausalLM.from_pretrained(directory)
    assert trained(token_ids, labels=token_ids).loss < initial(token_ids, labels=token_ids).loss
