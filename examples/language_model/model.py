"""Upcycles a dense Llama model to a mixture of experts that computes the same function, and trains it."""

from pathlib import Path

import torch
from transformers import LlamaForCausalLM, Qwen2MoeConfig, Qwen2MoeForCausalLM

PRETRAINED_NAME = "HuggingFaceTB/SmolLM2-135M"
EXPERT_NEURON_COUNT = 192
"""At SmolLM2's width of 576 an expert then takes 1.33 MB, a thirtieth of 40 MB."""
BATCH_SIZE = 8
LEARNING_RATE = 1e-3
INHERITED_SETTINGS = (
    "vocab_size",
    "hidden_size",
    "intermediate_size",
    "num_hidden_layers",
    "num_attention_heads",
    "num_key_value_heads",
    "max_position_embeddings",
    "rms_norm_eps",
    "rope_parameters",
    "tie_word_embeddings",
)


def upcycle_model(dense: LlamaForCausalLM, moe_layer_count: int, experts_per_layer: int) -> Qwen2MoeForCausalLM:
    """Split each of the last feed-forward blocks into routed experts and one shared expert.

    Every routed expert is a copy of the block's first neurons, and the two routing weights of a token sum to one.
    """
    dense_layer_count = dense.config.num_hidden_layers - moe_layer_count
    config = Qwen2MoeConfig(
        **{name: getattr(dense.config, name) for name in INHERITED_SETTINGS},
        mlp_only_layers=list(range(dense_layer_count)),
        num_experts=experts_per_layer,
        num_experts_per_tok=2,
        norm_topk_prob=True,
        moe_intermediate_size=EXPERT_NEURON_COUNT,
        shared_expert_intermediate_size=dense.config.intermediate_size - EXPERT_NEURON_COUNT,
        qkv_bias=False,
        use_cache=False,
    )
    weights = dense.state_dict()
    for layer in range(dense_layer_count, config.num_hidden_layers):
        prefix = f"model.layers.{layer}.mlp"
        gate, up, down = (weights.pop(f"{prefix}.{name}_proj.weight") for name in ("gate", "up", "down"))
        routed, shared = slice(EXPERT_NEURON_COUNT), slice(EXPERT_NEURON_COUNT, None)
        weights |= {
            f"{prefix}.gate.weight": 0.02 * torch.randn(experts_per_layer, config.hidden_size),
            f"{prefix}.experts.gate_up_proj": torch.cat([gate[routed], up[routed]]).repeat(experts_per_layer, 1, 1),
            f"{prefix}.experts.down_proj": down[:, routed].repeat(experts_per_layer, 1, 1),
            f"{prefix}.shared_expert.gate_proj.weight": gate[shared].clone(),
            f"{prefix}.shared_expert.up_proj.weight": up[shared].clone(),
            # The shared expert's output is multiplied by sigmoid(0).
            f"{prefix}.shared_expert.down_proj.weight": 2 * down[:, shared],
            f"{prefix}.shared_expert_gate.weight": torch.zeros(1, config.hidden_size),
        }
    return Qwen2MoeForCausalLM.from_pretrained(None, config=config, state_dict=weights, dtype=dense.dtype)


def load_model(model_directory: Path) -> Qwen2MoeForCausalLM:
    """Load the model with only its routed experts and routers trainable, on the GPU if there is one."""
    device = "cuda" if torch.cuda.is_available() else "cpu"
    model: Qwen2MoeForCausalLM = Qwen2MoeForCausalLM.from_pretrained(model_directory, dtype=torch.float32).to(device)
    for name, parameter in model.named_parameters():
        parameter.requires_grad_(".mlp.experts." in name or ".mlp.gate." in name)
    return model


def create_optimizer(model: Qwen2MoeForCausalLM) -> torch.optim.Optimizer:
    return torch.optim.Adam([it for it in model.parameters() if it.requires_grad], LEARNING_RATE, fused=True)


def compute_loss(model: Qwen2MoeForCausalLM, passages: torch.Tensor) -> torch.Tensor:
    passages = passages.to(model.device)
    # The weights stay in float32. A processor without bfloat16 instructions would emulate them slowly.
    has_bfloat16 = model.device.type == "cuda" or bool(torch.cpu.get_capabilities().get("avx512_bf16"))
    with torch.autocast(model.device.type, torch.bfloat16, enabled=has_bfloat16):
        loss: torch.Tensor = model(passages, labels=passages).loss
    return loss


def train_step(model: Qwen2MoeForCausalLM, optimizer: torch.optim.Optimizer, passages: torch.Tensor) -> None:
    model.train()
    torch.autograd.backward(compute_loss(model, passages))
    optimizer.step()
    optimizer.zero_grad()


@torch.no_grad()
def evaluate_model(model: Qwen2MoeForCausalLM, passages: torch.Tensor) -> float:
    """Return the mean loss in nats per token."""
    model.train(False)
    batches = torch.split(passages, BATCH_SIZE)
    return sum(compute_loss(model, batch).item() * len(batch) for batch in batches) / len(passages)
