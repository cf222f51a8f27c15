"""Finds the rows whose data a recurrent layer receives in its initial state.

Those records shape every tensor of the layer except its input weights, whose delta spans the series alone.
"""

from typing import Any, cast

import numpy as np
import torch
from torch import Tensor
from torch.nn.utils.rnn import PackedSequence

from moefed.torch.observe.branch_inputs import list_packed_rows
from moefed.torch.observe.forward_pass import TokenLocator, locate_selected_tokens
from moefed.torch.observe.graph_uses import list_node_metadata
from moefed.torch.observe.hooks import copy_to_host
from moefed.torch.observe.layouts import Credits
from moefed.torch.observe.row_contents import DATA_FLAGS_KEY, find_placeholders
from moefed.torch.observe.row_graph import is_plain
from moefed.usage import Indexes


def mark_data_reader(output: Tensor) -> None:
    if output.grad_fn is not None:
        cast(dict[str, list[Tensor]], output.grad_fn.metadata).setdefault(DATA_FLAGS_KEY, [])


def create_state_locator(
    locate_tokens: TokenLocator, series: Any, states: list[Tensor], output: Tensor, row_axis: int
) -> TokenLocator | None:
    """Credit the rows whose state differs from most, and was computed from a row that is no placeholder."""
    if not (states and all(is_plain(it) and it.ndim == 3 for it in states)):
        return None
    sources: list[list[Tensor]] = [it for state in states for it in list_node_metadata(state, DATA_FLAGS_KEY)]
    if not sources:
        return None
    is_common = copy_to_host(find_placeholders(torch.cat([it.detach().movedim(1, 0).flatten(1) for it in states], 1)))
    rows = torch.arange(len(is_common), device="cpu")
    if isinstance(series, PackedSequence) and output.ndim == 2:
        rows = rows if series.sorted_indices is None else copy_to_host(series.sorted_indices)
        token_rows = list_packed_rows(series.batch_sizes)
    else:
        token_rows = np.indices(output.shape[:-1])[row_axis].reshape(-1)

    def locate_state_tokens(tokens: Indexes) -> Credits | None:
        is_placeholder = np.ones(len(rows), bool)
        for source in sources:
            source_flags = np.zeros(len(rows), bool)
            for flags in source:
                source_flags |= flags.numpy() if len(flags) == len(rows) else flags.numpy().any()
            is_placeholder &= source_flags
        has_data = ~(is_placeholder | is_common.numpy())
        return locate_selected_tokens(locate_tokens, tokens, has_data[rows.numpy()[token_rows[tokens]]])

    return locate_state_tokens
