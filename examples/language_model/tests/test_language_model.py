import json
import subprocess
import sys
from pathlib import Path

import torch
from transformers import AutoTokenizer, LlamaConfig, LlamaForCausalLM

from examples.language_model.model import PRETRAINED_NAME, upcycle_model


def test_upcycled_model_computes_the_dense_models_logits():
    config = LlamaConfig(
        vocab_size=50, hidden_size=32, intermediate_size=256, num_hidden_layers=3, num_attention_heads=2
    )
    dense = LlamaForCausalLM(config)
    token_ids = torch.randint(50, (2, 9))
    torch.testing.assert_close(upcycle_model(dense, 2, 4)(token_ids).logits, dense(token_ids).logits)


def test_small_federation_passes_the_floors_and_lowers_the_held_out_loss(tmp_path, monkeypatch):
    # A very large HF_HUB_ETAG_TIMEOUT in the environment overflows the HTTP client's timer.
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_ETAG_TIMEOUT", 600)
    LlamaForCausalLM.from_pretrained(PRETRAINED_NAME, num_hidden_layers=2).save_pretrained(tmp_path / "dense")
    AutoTokenizer.from_pretrained(PRETRAINED_NAME).save_pretrained(tmp_path / "dense")
    # Both experts of a layer see every token, so eight steps of eight passages reach the floor of 64 records.
    options = "--moe-layers=2 --experts-per-layer=2 --rounds=1 --round-seconds=3600 --max-steps=8 --held-out=8"
    command = [sys.executable, "-m", "examples.language_model", *options.split(), f"--report={tmp_path / 'report'}"]
    subprocess.run(
        [*command, f"--pretrained={tmp_path / 'dense'}"], cwd=Path(__file__).parents[3], check=True, timeout=3600
    )
    report = json.loads((tmp_path / "report").read_text())
    outcomes = [(it["status"], it["round"], it["uploaded_expert_count"]) for (it,) in report["rounds"].values()]
    assert outcomes == [("accepted", 1, 4)] * 4
    assert report["losses"]["federated"]["all"] < report["losses"]["pretrained"]["all"] - 0.005
