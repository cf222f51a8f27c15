"""Synthetic notes, a one-layer Mixtral, and the decoding of a note from its experts' deltas."""

import copy

import torch
import transformers

WORD_COUNT = 256
EXPERT_COUNT = 4


def create_mixtral(width):
    """An expert of width 1,024 has 41 MB."""
    sizes = {"vocab_size": WORD_COUNT, "hidden_size": width, "intermediate_size": width * 13 // 4}
    heads = {"num_attention_heads": 4, "num_key_value_heads": 4}
    config = transformers.MixtralConfig(**sizes, **heads, num_hidden_layers=1, num_local_experts=EXPERT_COUNT)
    config.use_cache, config.initializer_range = False, 0.64 / width**0.5
    model = transformers.MixtralForCausalLM(config)
    model.set_experts_implementation("eager")
    return model


@torch.no_grad()
def measure_decoded_share(base_model, input_deltas, note, scored_words=slice(None)):
    """Return the share of the note's words that rank first among all words, given the note's true preceding words.

    `input_deltas` maps an expert to the delta of its first projection, whose rows span the tokens that trained it.
    """
    backbone = base_model.model
    backbone = copy.deepcopy(backbone, {id(backbone.layers[0].mlp): torch.nn.Identity()})
    inputs = []
    backbone.layers[0].mlp.register_forward_hook(lambda _, __, output: inputs.append(output[0, -WORD_COUNT:]))
    for length in range(1, len(note)):
        # Every candidate for the next word attends to the prefix and to itself.
        positions = torch.arange(length + WORD_COUNT).clamp(max=length)
        mask = (positions[:, None] > positions) | torch.eye(len(positions), dtype=torch.bool)
        words = torch.cat([note[:length], torch.arange(WORD_COUNT)])
        backbone(words[None], attention_mask=mask[None, None], position_ids=positions[None])
    candidates = torch.stack(inputs)
    choices = (candidates @ base_model.model.layers[0].mlp.gate.weight.T).topk(2).indices
    distances = torch.zeros(*candidates.shape[:2], EXPERT_COUNT)
    for expert, delta in input_deltas.items():
        if delta.any():
            _, singular_values, basis = torch.linalg.svd(delta, full_matrices=False)
            distance = (candidates @ basis.T / singular_values.clamp(min=1e-6 * singular_values[0])).norm(dim=-1).log()
            distances[..., expert] = distance - distance[(choices == expert).any(-1)].median()
    return (distances.gather(-1, choices).sum(-1).argmin(-1) == note[1:])[scored_words].float().mean().item()
