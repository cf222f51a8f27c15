"""Transfers hidden changes to the values that `Module.to` and similar methods assign in their place."""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from moefed.torch import _compat
from moefed.torch.loop.private.model_state import has_type
from moefed.torch.loop.private.state_record import Change, create_dict_accessor, is_overwritten
from moefed.torch.model.binding import DTYPE_NAMES

MOVE_METHOD = "_apply"


def can_move_hidden_state(module: Module) -> bool:
    bases = (it for it in type(module).__mro__ if not it.__module__.startswith("torch."))
    buffers = vars(module).get("_buffers")
    return any(MOVE_METHOD in vars(it) for it in bases) or (
        isinstance(buffers, dict) and any(it is None or it.dtype not in DTYPE_NAMES for it in buffers.values())
    )


def list_hidden_entries(module: Module, changes: Mapping[tuple[int, Any], Change]) -> Iterator[Change]:
    """Yield a change for each attribute or buffer that a pass has assigned, or has modified in place."""
    for entries in (it for it in (vars(module), vars(module).get("_buffers")) if isinstance(it, dict)):
        for name, value in list(entries.items()):
            if (change := changes.get((id(entries), name))) and not is_overwritten(change, value):
                yield change
            elif has_type(value, Tensor | list) and (change := changes.get((id(value), None))):
                if is_overwritten(change, contents := change.accessor.read_entry(None)):
                    continue
                change.accessor.write_entry(None, change.old_value)
                old_value = value.detach().clone() if has_type(value, Tensor) else list(value)
                change.accessor.write_entry(None, contents)
                yield Change(create_dict_accessor(entries), name, old_value, value)


def convert_change(change: Change, convert_tensor: Callable[[Tensor], Tensor]) -> Change:
    """Return `change` with its entry's current value, and with `convert_tensor` applied to its old value."""
    with torch.no_grad():
        old_value = _compat.map_leaves(lambda it: convert_tensor(it) if has_type(it, Tensor) else it, change.old_value)
    return change._replace(old_value=old_value, new_value=change.accessor.read_entry(change.key))
