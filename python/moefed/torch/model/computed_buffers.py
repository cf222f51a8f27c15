"""Recomputes the buffers that transformers derives from the configuration, such as the rotary frequencies.

No checkpoint has them, so no load would replace the uninitialized memory that `to_empty` leaves in them.
"""

from collections.abc import Callable

import torch
from torch import Tensor
from torch.nn import Module, Parameter

from moefed.torch._compat import get_original_class, get_unsaved_buffers


def restore_computed_buffers(module: Module, initialize: Callable[[Module], None] | None = None) -> None:
    """`initialize` is that of the nearest enclosing transformers model, with which `from_pretrained` does the same."""
    if any(it.__name__ == "PreTrainedModel" for it in type(module).__mro__):
        initialize = getattr(module, "_init_weights", None)
    buffers = {name: it for name, it in get_unsaved_buffers(module).items() if type(it) is Tensor}
    # Dynamic rotary scaling has recomputed its frequencies for a longer sequence.
    has_grown = vars(module).get("max_seq_len_cached") != vars(module).get("original_max_seq_len")
    if buffers and initialize is not None and _is_library_module(module) and not has_grown:
        substitute = _copy_without_memory(module)
        for name, buffer in buffers.items():
            setattr(substitute, name, buffer.clone())
        with torch.no_grad(), torch.random.fork_rng(devices=[]):
            initialize(substitute)
        for name, buffer in buffers.items():
            computed = getattr(substitute, name)
            if not (computed.is_meta or buffer.is_meta or torch.equal(computed, buffer)):
                setattr(module, name, computed)
    for child in module.children():
        restore_computed_buffers(child, initialize)


def list_computed_buffers(model: Module) -> list[Tensor]:
    """transformers may compute these again in any pass, as for a longer sequence."""
    return [it for module in filter(_is_library_module, model.modules()) for it in get_unsaved_buffers(module).values()]


def _is_library_module(module: Module) -> bool:
    return get_original_class(module).__module__.startswith("transformers.")


def _copy_without_memory(module: Module) -> Module:
    """An initializer also writes the weights of the module and of its children."""
    state = dict(vars(module))
    for key, wrap in (("_parameters", lambda it: Parameter(it, False)), ("_buffers", lambda it: it)):
        state[key] = {
            name: None if it is None else wrap(torch.empty(it.shape, dtype=it.dtype, device="meta"))
            for name, it in state[key].items()
        }
    state["_modules"] = {
        name: None if it is None else _copy_without_memory(it) for name, it in state["_modules"].items()
    }
    substitute = object.__new__(get_original_class(module))
    vars(substitute).update(state)
    return substitute
