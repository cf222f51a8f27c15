"""Every private PyTorch API that the package uses. CI runs the tests with the oldest and the newest supported torch."""

import inspect
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import partial, wraps
from types import FrameType
from typing import Any

import torch
import torch.utils.checkpoint
from torch import Tensor
from torch.nn import Module
from torch.nn.modules.conv import _ConvNd
from torch.overrides import TorchFunctionMode
from torch.utils._device import DeviceContext
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map

Convolution = _ConvNd

FORWARD_HOOKS = ("_forward_pre_hooks", "_forward_hooks")
"""The attributes of a module that map a handle's id to a hook."""
FORWARD_HOOK_OPTIONS = ("_forward_pre_hooks_with_kwargs", "_forward_hooks_with_kwargs", "_forward_hooks_always_called")
BACKWARD_HOOKS = ("_backward_pre_hooks", "_backward_hooks")
TENSOR_REGISTRIES = ("_parameters", "_buffers")
COMPILED_CALL = "_compiled_call_impl"
"""The attribute that `Module.compile` sets."""
CHECKPOINTED_CHILD = "_checkpoint_wrapped_module"
"""The child of a `checkpoint_wrapper`. The keys of `state_dict` omit it."""
REPLICATE_METHOD = "_replicate_for_data_parallel"
_HAS_EXPORTING_FLAG = hasattr(torch.compiler, "_is_exporting_flag")
_DISPATCHING_MODULES = ("torch._tensor", "torch.functional", "torch.overrides")
MISSING_DERIVATIVE_NODE = "NotImplemented"


def map_leaves(function: Callable[[Any], Any], tree: Any) -> Any:
    return tree_map(function, tree)


def is_exporting() -> bool:
    """In torch 2.8, `torch.compiler.is_exporting` is also true under `torch.compile`."""
    compiler: Any = torch.compiler
    return bool(compiler._is_exporting_flag if _HAS_EXPORTING_FLAG else compiler.is_exporting())


def suspend_transforms() -> AbstractContextManager[object]:
    """Within this context, `torch.func` does not wrap the results of operators on ordinary tensors."""
    guard: AbstractContextManager[object] = torch._C._DisableFuncTorch()
    return guard


def get_version(tensor: Tensor) -> int:
    """Return the number of in-place writes to `tensor`."""
    return tensor._version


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


def insert_outermost_function_mode(mode: TorchFunctionMode) -> None:
    """The caller's `with` statements still pop their own modes. A default device must stay at the bottom."""
    modes = _pop_function_modes()
    modes.insert(sum(isinstance(it, DeviceContext) for it in modes), mode)
    for it in modes:
        push_function_mode(it)


def remove_function_modes(is_removed: Callable[[object], bool]) -> list[Any]:
    """Return the removed modes."""
    modes = _pop_function_modes()
    for mode in modes:
        if not is_removed(mode):
            push_function_mode(mode)
    return list(filter(is_removed, modes))


def _pop_function_modes() -> list[Any]:
    """Empty this thread's stack, and return its modes from the bottom up."""
    return [torch._C._pop_torch_function_stack() for _ in range(torch._C._len_torch_function_stack())][::-1]


def get_function_mode() -> object:
    """Return this thread's innermost `TorchFunctionMode`, or None."""
    return torch.overrides._get_current_function_mode()  # type: ignore[no-untyped-call]


def is_dispatch_frame(frame: FrameType) -> bool:
    """Return whether `frame` only passes a call of a torch function on to a `TorchFunctionMode`."""
    return frame.f_code.co_name == "__torch_function__" or frame.f_globals.get("__name__") in _DISPATCHING_MODULES


def is_transformed(tensor: Tensor) -> bool:
    """Return whether `tensor` belongs to a transform of `torch.func`, outside of which it cannot be read."""
    return torch._C._functorch.is_functorch_wrapped_tensor(tensor)


def count_compiled_graphs() -> int:
    return torch._dynamo.utils.counters["stats"]["unique_graphs"]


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


def get_child(module: Module, name: str) -> Module | None:
    """Unlike `getattr`, it does not look into the module that a wrapper forwards its attributes to."""
    return module._modules.get(name)


def get_sequence_number() -> int:
    """Return the number that this thread's next autograd node will have."""
    return int(torch._C._autograd._get_sequence_nr())


def get_running_node() -> Any:
    """Return the autograd node whose hooks or backward function are running, or None."""
    return torch._C._current_autograd_node()


def get_result_shape(node: Any) -> list[int]:
    """Return the shape of the first result of an autograd node's forward function."""
    return list(node._input_metadata[0].shape)


def get_indexed_shape(node: Any) -> list[int]:
    """Return the shape of the tensor that the forward function of an `IndexBackward0` node indexed."""
    return list(node._saved_self_sym_sizes)


def get_result_width(node: Any, axis: int) -> int | None:
    """Return the length of the negative `axis` in `get_result_shape`, or None if it is absent or nested."""
    shape = [] if node._input_metadata[0].is_nested_tensor else get_result_shape(node)
    return shape[axis] if len(shape) >= -axis else None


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


def has_saved_tensor_hooks(node: Any) -> bool:
    """Return whether a call of `node` could run a hook to read a saved tensor, as under checkpointing."""
    values = (getattr(node, name) for name in dir(node) if name.startswith("_raw_saved_"))
    return any(map(_has_unpack_hook, values))


def _has_unpack_hook(saved: Any) -> bool:
    items = saved if isinstance(saved, tuple | list) else [saved]
    return any(getattr(it, "unpack_hook", True) is not None for it in items)


def get_running_sequence_number() -> int | None:
    return None if (node := get_running_node()) is None else int(node._sequence_nr())


def disable_function_modes() -> Any:
    """Return a context in which no `TorchFunctionMode` runs."""
    return torch._C.DisableTorchFunction()


def detach_directly(tensor: Tensor) -> Tensor:
    with disable_function_modes():
        return tensor.detach()


class _CollectiveGuard(TorchDispatchMode):  # type: ignore[no-untyped-call]
    supports_higher_order_operators = True

    def __torch_dispatch__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if "c10d" in function.namespace:
            raise NotImplementedError(f"{function} needs the other ranks")
        return function(*arguments, **(keywords or {}))


def forbid_collectives() -> Any:
    """Return a context that raises an error in place of a collective operation, for which no other rank is waiting."""
    is_distributed = torch.distributed.is_available() and torch.distributed.is_initialized()
    has_other_ranks = is_distributed and torch.distributed.get_world_size() > 1
    return _CollectiveGuard() if has_other_ranks else nullcontext()  # type: ignore[no-untyped-call]


def compute_gradients(roots: Sequence[Tensor], gradients: Sequence[Tensor], inputs: Sequence[Any]) -> Sequence[Any]:
    """Like `torch.autograd.grad` with `retain_graph`, but checkpoints recompute under the active function modes."""
    return torch.autograd.graph._engine_run_backward(
        tuple(roots), tuple(gradients), True, False, tuple(inputs), allow_unreachable=True, accumulate_grad=False
    )


_CHECKPOINT_LOCK = threading.RLock()
_CHECKPOINT_GENERATOR = next(
    name
    for name in ("_checkpoint_without_reentrant_generator_impl", "_checkpoint_without_reentrant_generator")
    if hasattr(torch.utils.checkpoint, name)
)
"""The function that implements a non-reentrant checkpoint. torch 2.8 has only the second."""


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
def make_checkpoints_repeatable(parameters: Sequence[Tensor] = ()) -> Iterator[None]:
    """Let this thread's checkpoints recompute in each of several backward passes.

    A selective checkpoint recomputes everything. `parameters` have the `requires_grad` of the forward pass.
    """
    library: Any = torch.utils.checkpoint

    def create_contexts(context_fn: Callable[[], Any]) -> Any:
        contexts = context_fn()
        return library.noop_context_fn() if isinstance(contexts[0], library._CachingTorchDispatchMode) else contexts

    with avoid_reentrant_checkpoints():
        thread_id, create_generator = threading.get_ident(), getattr(library, _CHECKPOINT_GENERATOR)

        @wraps(create_generator)
        def create_repeatable_generator(*arguments: Any, **keywords: Any) -> Any:
            call = inspect.signature(create_generator).bind(*arguments, **keywords)
            if threading.get_ident() == thread_id:
                frozen_parameters = [parameter for parameter in parameters if not parameter.requires_grad]
                call.arguments["fn"] = _freeze_parameters(frozen_parameters)(call.arguments["fn"])
                call.arguments["context_fn"] = partial(create_contexts, call.arguments["context_fn"])
            return create_generator(*call.args, **call.kwargs)

        setattr(library, _CHECKPOINT_GENERATOR, create_repeatable_generator)
        try:
            yield
        finally:
            setattr(library, _CHECKPOINT_GENERATOR, create_generator)


@contextmanager
def _freeze_parameters(parameters: Sequence[Tensor]) -> Iterator[None]:
    with ExitStack() as stack:
        for parameter in parameters:
            stack.callback(parameter.requires_grad_, parameter.requires_grad)
            parameter.requires_grad_(False)
        yield


def get_default_store() -> Any:
    return torch.distributed.distributed_c10d._get_default_store()


def unwrap_compiled(value: Any) -> Any:
    """Return the module or function that `torch.compile` wrapped, or else `value`."""
    if isinstance(value, Module):
        return value._modules.get("_orig_mod", value)
    return vars(value).get("_torchdynamo_orig_callable", value)


def is_scripted(module: Module) -> bool:
    """Return whether TorchScript, and not the module's `__dict__`, holds its state."""
    return "_c" in vars(module)


def is_fully_sharded(module: Module) -> bool:
    """Return whether `fully_shard` manages the module's own parameters."""
    return bool(vars(module).get("_is_fsdp_managed_module"))


def find_fsdp_dtype(model: Module) -> torch.dtype | None:
    """Return the `param_dtype` of the first `MixedPrecisionPolicy` in `model` that has one."""
    modules: Any = (module for module in model.modules() if hasattr(type(module), "_get_fsdp_state"))
    return next(filter(None, (module._get_fsdp_state()._mp_policy.param_dtype for module in modules)), None)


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
