"""Verifies that the experts which a token is counted for are those whose parameters its gradient reaches.

It repeats one call of a layer's dispatcher alone, so a penalty on all of the weights, as in FedProx, does not matter.
"""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from moefed.torch import _compat
from moefed.torch.model.binding import Location
from moefed.torch.observe.calls import find_output
from moefed.torch.observe.dependencies import DependencyMode
from moefed.torch.observe.replay import list_shadow_parameters
from moefed.torch.observe.shadow import SavedCall
from moefed.usage import Flags, Indexes

TAIL_TOKEN_COUNT = 4
"""An expert that is over its capacity drops its last tokens. One token alone may have no gradient by chance."""


def find_dispatch_fault(
    saved_call: SavedCall, choices: Indexes, locations: Sequence[Sequence[Location]], random: np.random.Generator
) -> str | None:
    """`choices` has each token's indexes into `locations`, which has each expert's tensors, or a larger placeholder."""
    expert_count = len(locations)
    is_chosen = np.zeros((len(choices), expert_count + 1), bool)
    np.put_along_axis(is_chosen, choices, True, 1)
    is_chosen = is_chosen[:, :expert_count]
    with (
        saved_call.create_shadow() as (shadow, call),
        _compat.forbid_collectives(),
        _compat.make_checkpoints_repeatable(),
    ):
        owners: dict[Tensor, list[tuple[int, int | None]]] = {}
        for expert, group in enumerate(locations):
            # An expert's smallest parameter has the cheapest gradient.
            names = ((it.row, (it.module, it.path.rpartition(".")[2])) for it in group)
            parameters = [(it, row) for row, name in names for it in list_shadow_parameters(shadow, [name])]
            for parameter, row in sorted(parameters, key=lambda pair: pair[0].numel())[:1]:
                owners.setdefault(parameter.requires_grad_(), []).append((expert, row))
        with (mode := DependencyMode(shadow)):
            output = find_output(saved_call.run_shadow(shadow, call))
        if output is None or not output.requires_grad or not owners:
            return None
        if output.numel() % len(choices):
            return f"its output of shape {list(output.shape)} does not have {len(choices)} tokens"
        rows = output.reshape(len(choices), -1)

        def find_trained_experts(is_selected: Flags) -> Flags:
            weights = mode.draw_values(len(rows), rows.device) * torch.from_numpy(is_selected).to(rows.device)
            gradient = torch.outer(weights, mode.draw_values(rows.shape[1], rows.device)).to(rows.dtype)
            with mode:
                gradients = _compat.compute_gradients([rows], [gradient], list(owners))
            is_trained = np.zeros(expert_count, bool)
            for gradient, experts in zip(gradients, owners.values(), strict=True):
                if gradient is not None:
                    extremes = gradient.to_dense()[..., None, None].flatten(1).aminmax(dim=1)
                    has_gradient = ((extremes.min < 0) | (extremes.max > 0)).cpu().numpy()
                    for expert, row in experts:
                        is_trained[expert] |= has_gradient.any() if row is None else has_gradient[row]
            return is_trained

        for is_allowed in _draw_expert_sets(is_chosen, random):
            is_trained = find_trained_experts(is_chosen[:, ~is_allowed].sum(1) == 0)
            if len(experts := np.flatnonzero(is_trained & ~is_allowed)):
                return f"its experts {experts.tolist()} have a gradient from tokens that were not counted for them"
        expert = int(is_chosen.sum(0).argmax())
        tokens = np.flatnonzero(is_chosen[:, expert])
        inputs = next((it for it in call.list_named_tensors().values() if it.is_floating_point()), rows)
        if len(tokens) >= 2 * TAIL_TOKEN_COUNT and inputs.numel() % len(rows) == 0:
            # Padding repeats one value, which may have no gradient.
            sums = inputs.detach().reshape(len(rows), -1).sum(1, dtype=torch.float32).cpu().numpy()
            tokens = tokens[np.sort(np.unique(sums[tokens], return_index=True)[1])]
            is_tail = np.isin(np.arange(len(rows)), tokens[-TAIL_TOKEN_COUNT:])
            if not find_trained_experts(is_tail)[expert] and find_trained_experts(~is_tail)[expert]:
                return f"its expert {expert} has no gradient from the last tokens that were counted for it"
    return None


def _draw_expert_sets(is_chosen: Flags, random: np.random.Generator) -> list[Flags]:
    """Return two sets of about half of the experts, each with all of the choices of at least one token."""
    expert_sets: list[Flags] = []
    for _ in range(2):
        candidates = is_chosen[random.permutation(len(is_chosen))]
        if expert_sets:
            candidates = candidates[np.argsort(candidates[:, expert_sets[0]].sum(1), kind="stable")]
        unions = np.logical_or.accumulate(candidates)
        expert_sets.append(unions[max(1, (2 * unions.sum(1) <= is_chosen.any(0).sum()).sum()) - 1])
    return expert_sets
