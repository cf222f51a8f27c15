"""Every private PyTorch API that the package uses. CI runs the tests with the oldest and the newest supported torch."""

import inspect
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
import torch.utils.checkpoint
from torch import Tensor
from torch.nn import Module
from torch.nn.modules.conv import _ConvNd
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map

Convolution = _ConvNd

FORWARD_HOOKS = ("_forward_pre_hooks", "_forward_hooks")
"""The attributes of a module that map a handle's id to a hook."""
FORWARD_HOOK_OPTIONS = ("_forward_pre_hooks_with_kwargs", "_forward_hooks_with_kwargs", "_forward_hooks_always_called")
BACKWARD_HOOKS = ("_backward_pre_hooks", "_backward_hooks")
CHECKPOINTED_CHILD = "_checkpoint_wrapped_module"
"""The child of a `checkpoint_wrapper`. The keys of `state_dict` omit it."""
REPLICATE_METHOD = "_replicate_for_data_parallel"
_HAS_EXPORTING_FLAG = hasattr(torch.compiler, "_is_exporting_flag")


def map_leaves(function: Callable[[Any], Any], tree: Any) -> Any:
    return tree_map(function, tree)


def is_exporting() -> bool:
    """In torch 2.8, `torch.compiler.is_exporting` is also true under `torch.compile`."""
    compiler: Any = torch.compiler
    return bool(compiler._is_exporting_flag if _HAS_EXPORTING_FLAG else compiler.is_exporting())


def get_version(tensor: Tensor) -> int:
    """Return the number of in-place writes to `tensor`."""
    return tensor._version


def get_base(tensor: Tensor) -> Tensor:
    return tensor if tensor._base is None else tensor._base


def is_view(tensor: Tensor) -> bool:
    return tensor._base is not None


def get_backward_id() -> int:
    """Return the id of the running backward pass, or -1."""
    return torch._C._current_graph_task_id()


def is_in_backward() -> bool:
    return get_backward_id() >= 0


def is_initializing_optimizer() -> bool:
    """Return whether `torch.distributed.checkpoint` is creating an optimizer's state, with a step at `lr=0`."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_code.co_name != "_init_optim_state":
        frame = frame.f_back
    return frame is not None and frame.f_globals.get("__name__") == "torch.distributed.checkpoint.state_dict"


def call_after_backward(callback: Callable[[], None]) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def push_function_mode(mode: TorchFunctionMode) -> None:
    torch._C._push_on_torch_function_stack(mode)


def pop_function_mode() -> None:
    torch._C._pop_torch_function_stack()


def is_transformed(tensor: Tensor) -> bool:
    """Return whether `tensor` belongs to a transform of `torch.func`, outside of which it cannot be read."""
    return torch._C._functorch.is_functorch_wrapped_tensor(tensor)


def reinsert_forward_hooks(module: Module) -> None:
    """torch 2.8 compiles guards that read the hooks in their insertion order, which `prepend` does not change."""
    for key in list(module._forward_hooks):
        module._forward_hooks[key] = module._forward_hooks.pop(key)


def get_original_class(module: Module) -> type[Module]:
    """`fully_shard` replaces a module's class by one with the bases `FSDPModule` and the original class."""
    bases = type(module).__bases__
    is_replaced = len(bases) == 2 and bases[0].__module__.startswith("torch.distributed.")
    return bases[1] if is_replaced and type(module).__module__.startswith("torch.") else type(module)


def get_running_ddp() -> Module | None:
    """Return the `DistributedDataParallel` whose forward pass is running."""
    return torch.nn.parallel.DistributedDataParallel._active_ddp_module


def get_unsaved_buffers(module: Module) -> dict[str, Tensor]:
    """Return the module's own non-persistent buffers."""
    names = vars(module).get("_non_persistent_buffers_set", ())
    return {name: it for name, it in module.named_buffers(recurse=False, remove_duplicate=False) if name in names}


def enclose_step(optimizer: Any, pre_hook: Callable[..., object], post_hook: Callable[..., None]) -> None:
    """Make these the last hook before each step of `optimizer`, and the first after it. No handle has the id -1."""
    optimizer._optimizer_step_pre_hooks[-1], optimizer._optimizer_step_post_hooks[-1] = pre_hook, post_hook
    optimizer._optimizer_step_pre_hooks.move_to_end(-1)
    optimizer._optimizer_step_post_hooks.move_to_end(-1, last=False)


def get_child(module: Module, name: str) -> Module | None:
    """Unlike `getattr`, it does not look into the module that a wrapper forwards its attributes to."""
    return module._modules.get(name)


def get_sequence_number() -> int:
    """Return the number that this thread's next autograd node will have."""
    return int(torch._C._autograd._get_sequence_nr())


def get_source_shape(node: Any) -> list[int]:
    """Return the shape of the tensor that an `index`, `index_select` or `gather` node indexed."""
    source, result_index = node.next_functions[0]
    return list(source._input_metadata[result_index].shape)


def read_saved_integer(node: Any, name: str) -> int:
    """PyTorch returns a negative one modulo 2^64."""
    return (int(getattr(node, f"_saved_{name}")) + 2**63) % 2**64 - 2**63


def has_gradient_hooks(tensor: Tensor) -> bool:
    return bool(tensor._backward_hooks)


def read_saved_tensors(node: Any, name: str) -> list[Tensor | None]:
    """Return a node's saved argument `name`, or nothing if reading it could run a hook, as under checkpointing."""
    try:
        is_list = isinstance(saved := getattr(node, f"_raw_saved_{name}"), tuple | list)
        if _has_unpack_hook(saved):
            return []
        values = getattr(node, f"_saved_{name}")
    except RuntimeError:  # It was freed or modified in place.
        return []
    return list(values) if is_list else [values]


def _has_unpack_hook(saved: Any) -> bool:
    items = saved if isinstance(saved, tuple | list) else [saved]
    return any(getattr(it, "unpack_hook", True) is not None for it in items)


def get_running_sequence_number() -> int | None:
    return None if (node := torch._C._current_autograd_node()) is None else int(node._sequence_nr())


_CHECKPOINT_LOCK = threading.RLock()


@contextmanager
def avoid_reentrant_checkpoints() -> Iterator[None]:
    """Make this thread's checkpoints non-reentrant. A reentrant one has no graph, and allows one backward pass."""
    function_class: Any = torch.utils.checkpoint.CheckpointFunction
    with _CHECKPOINT_LOCK:
        thread_id, apply_reentrant = threading.get_ident(), function_class.apply

        def apply_checkpoint(function: Any, preserves_state: bool, *arguments: Any) -> Any:
            if threading.get_ident() != thread_id:
                return apply_reentrant(function, preserves_state, *arguments)
            return torch.utils.checkpoint.checkpoint(function, *arguments, use_reentrant=False)

        function_class.apply = apply_checkpoint
        try:
            yield
        finally:
            del function_class.apply  # The original is inherited.


@contextmanager
def keep_class_weights() -> Iterator[None]:
    """Make this process's weighted `cross_entropy` and `nll_loss` divide a mean by the number of targets.

    PyTorch divides it by the sum of the targets' weights, which cancels them if all targets have one class.
    """
    kernels: Any = torch._C._nn
    mean_reduction, sum_reduction = 1, 2

    def compute_loss(
        kernel: Callable[..., Tensor], scores: Tensor, target: Tensor, *options: Any, **keywords: Any
    ) -> Tensor:
        if len(options) < 3 or options[0] is None or options[1] != mean_reduction or target.is_floating_point():
            return kernel(scores, target, *options, **keywords)
        weight, _, ignore_index, *smoothing = options
        return kernel(scores, target, weight, sum_reduction, ignore_index, *smoothing) / target.ne(ignore_index).sum()

    originals = {name: getattr(kernels, name) for name in ("cross_entropy_loss", "nll_loss_nd")}
    vars(kernels).update({name: partial(compute_loss, kernel) for name, kernel in originals.items()})
    try:
        yield
    finally:
        vars(kernels).update(originals)


def get_default_store() -> Any:
    return torch.distributed.distributed_c10d._get_default_store()


def is_fully_sharded(module: Module) -> bool:
    """Return whether `fully_shard` manages the module's own parameters."""
    return bool(vars(module).get("_is_fsdp_managed_module"))


class HookGuards:
    """While any instance is open, compiled code is specialized on a module's hooks.

    By default, code that was compiled for a model without hooks, such as a copy, is reused for one that has them.
    """

    _lock = threading.Lock()
    _open_count = 0
    _original_value = True

    def __init__(self) -> None:
        config: Any = torch._dynamo.config
        with HookGuards._lock:
            if HookGuards._open_count == 0:
                HookGuards._original_value = config.skip_nnmodule_hook_guards
            HookGuards._open_count += 1
            config.skip_nnmodule_hook_guards, self._is_open = False, True
        torch._dynamo.reset_code_caches()

    def close(self) -> None:
        with HookGuards._lock:
            HookGuards._open_count -= self._is_open
            if self._is_open and HookGuards._open_count == 0:
                torch._dynamo.config.skip_nnmodule_hook_guards = HookGuards._original_value
            self._is_open = False


def list_script_attributes(module: Any) -> list[tuple[Callable[[Any], None], Any]]:
    """Return a setter and the value of each attribute that a TorchScript module keeps outside its `__dict__`."""
    attributes = torch._C._jit_debug_module_iterators(module._c)["named_attributes"]  # type: ignore[attr-defined]
    return [
        (partial(module._c.setattr, name), value)
        for name, value in attributes
        if not isinstance(value, torch._C.ScriptObject)
    ]
