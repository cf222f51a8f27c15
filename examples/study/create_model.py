"""Writes a small untrained Qwen3-MoE with a byte tokenizer to ./model."""

import torch
from transformers import ByT5Tokenizer, Qwen3MoeConfig, Qwen3MoeForCausalLM

torch.manual_seed(0)
tokenizer = ByT5Tokenizer(extra_ids=0)
config = Qwen3MoeConfig(
    vocab_size=len(tokenizer),
    hidden_size=32,
    moe_intermediate_size=32,
    num_hidden_layers=1,
    num_attention_heads=2,
    num_key_value_heads=2,
    num_experts=4,
    num_experts_per_tok=2,
)
model = Qwen3MoeForCausalLM(config)
torch.nn.init.normal_(model.lm_head.weight, std=0.25)  # The sites freeze it, so its rows must be distinct already.
model.save_pretrained("model")
tokenizer.save_pretrained("model")
