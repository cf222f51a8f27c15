"""Observes whether training uses the difference between a parameter and an outdated copy, as a proximal term does.

A copy that is only applied to data, as a teacher is, or whose difference is only logged, is no anchor.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, UntypedStorage
from torch.overrides import TorchFunctionMode

from moefed.torch import _compat
from moefed.torch.model.weight_copies import OutdatedCopy, get_storage, read_sample_bytes

DIFFERENCE_FUNCTIONS = frozenset(
    ("sub", "isub", "rsub", "subtract", "foreach_sub", "dist", "mse_loss", "l1_loss", "smooth_l1_loss", "huber_loss")
)
CONVERSION_FUNCTIONS = frozenset(("to", "type_as", "view_as", "reshape_as"))
"""Only their first argument gives the result its values."""


@dataclass(frozen=True)
class _Origin:
    """What a tensor was computed from, without any data: a parameter or its gradient, a copy, or their difference."""

    parameter: Tensor | None = None
    copy: OutdatedCopy | None = None


class AnchorObserver(TorchFunctionMode):
    """If there are `copies`, sees this thread's uncompiled torch functions until `stop_observing`."""

    def __init__(self, parameters: Iterable[Tensor] = (), copies: Sequence[OutdatedCopy] = ()) -> None:
        self.copies = copies
        self.has_gradient = False
        """An untracked difference from before the first gradient is a constant, such as SCAFFOLD's control variate."""
        self._parameters = {id(parameter): _Origin(parameter) for parameter in parameters}
        self._origins: WeakKeyDictionary[UntypedStorage, _Origin] = WeakKeyDictionary(
            {storage: _Origin(None, copy) for copy in copies if (storage := copy.get_storage()) is not None}
        )
        self._uses: dict[OutdatedCopy, Tensor] = {}
        """Each copy whose difference reached a parameter, and whether it changed anything."""
        self._first_use_samples: list[Tensor] = []
        """Of each parameter. A gradient after the last step changes none of them."""
        self._has_written_parameter = False
        self._is_observing = bool(copies)
        if copies:
            _compat.insert_outermost_function_mode(self)

    def stop_observing(self) -> None:
        """A call in a backward pass or on another thread cannot remove the mode, so call it again later."""
        self._is_observing = False
        if self.copies:
            _compat.remove_function_modes(lambda mode: isinstance(mode, AnchorObserver) and not mode._is_observing)

    def stop_if_copies_are_freed(self) -> None:
        if self._is_observing and all(copy.get_storage() is None for copy in self.copies):
            self.stop_observing()

    def find_anchored_parameter(self) -> str | None:
        name = next((copy.name for copy, has_effect in self._uses.items() if has_effect), None)
        if name is None or self._has_written_parameter:
            return name
        pairs = zip(self._first_use_samples, self._sample_parameters(), strict=True)
        return None if all(torch.equal(before.cpu(), after.cpu()) for before, after in pairs) else name

    def _sample_parameters(self) -> list[Tensor]:
        return [read_sample_bytes(it.parameter) for it in self._parameters.values() if it.parameter is not None]

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        if torch.compiler.is_compiling() and getattr(function, "__module__", None) == "torch._tensor":
            # torch 2.8 compiles an unbound method of `Tensor` into a call of a function that does not exist.
            return getattr(arguments[0], function.__name__)(*arguments[1:], **(keywords or {}))
        result = function(*arguments, **(keywords or {}))
        if not torch.compiler.is_compiling() and self._is_observing:
            _observe_call(self, function, arguments, keywords or {}, result)
        return result

    def _observe_call(self, function: Any, arguments: Any, keywords: dict[str, Any], result: Any) -> None:
        name, outputs = getattr(function, "__name__", ""), _list_tensors([result])
        is_write = name in ("__set__", "__iadd__", "__isub__") or (name.endswith("_") and not name.endswith("__"))
        if not (outputs or is_write) or not (inputs := _list_tensors([*arguments, *keywords.values()])):
            return
        with _compat.disable_function_modes():
            if is_write and keywords.get("alpha", 1) != 0:
                self._observe_write(inputs[0], inputs[1:])
            origin = self._derive_origin(
                name.strip("_"), inputs[:1] if name in CONVERSION_FUNCTIONS else inputs, outputs
            )
            for storage in map(get_storage, outputs):
                if storage is not None and origin is not None:
                    self._origins[storage] = origin
                elif storage is not None:
                    self._origins.pop(storage, None)

    def _get_origin(self, tensor: Tensor) -> _Origin | None:
        if id(tensor) in self._parameters:
            return self._parameters[id(tensor)]
        return None if (storage := get_storage(tensor)) is None else self._origins.get(storage)

    def _observe_write(self, target: Tensor, sources: Sequence[Tensor]) -> None:
        if (origin := self._get_origin(target)) is None or (parameter := origin.parameter) is None:
            return
        if any(it is not None and get_storage(it) is get_storage(target) for it in (parameter, parameter.grad)):
            for source in sources:
                if (origin := self._get_origin(source)) and origin.copy and origin.parameter is not None:
                    self._has_written_parameter |= get_storage(target) is get_storage(parameter)
                    self._record_use(origin.copy, origin.copy.compare_values(), source)

    def _record_use(self, copy: OutdatedCopy, is_unchanged: Tensor, effect: Tensor | None) -> None:
        if effect is not None:
            self._first_use_samples = self._first_use_samples or self._sample_parameters()
            has_effect = effect.any() & is_unchanged.to(effect.device)
            self._uses[copy] = has_effect | self._uses.get(copy, has_effect).to(effect.device)

    def _derive_origin(self, name: str, inputs: Sequence[Tensor], outputs: Sequence[Tensor]) -> _Origin | None:
        origins = []
        for tensor in inputs:
            if origin := self._get_origin(tensor):
                origins.append(origin)
            elif tensor.numel() != 1:
                return None
        parameter = next((it.parameter for it in origins if it.parameter is not None), None)
        copy = next((it.copy for it in origins if it.copy), None)
        if parameter is not None and copy is None and not self.has_gradient:
            storages = [get_storage(it) for it in (parameter, parameter.grad) if it is not None]
            if not any(it.requires_grad or get_storage(it) in storages for it in outputs):
                return None  # A copy of the loaded version does not follow the training.
        if parameter is None or copy is None or all(it.parameter is not None for it in origins):
            return _Origin(parameter, copy) if origins else None
        # A difference from a detached parameter trains only the copy, as in a personal model.
        is_tracked = any(it.requires_grad and (origin := self._get_origin(it)) and not origin.copy for it in inputs)
        tracked_outputs: list[Any] = [output for output in outputs if is_tracked and output.grad_fn is not None]
        if name not in DIFFERENCE_FUNCTIONS or not (tracked_outputs or self.has_gradient):
            return None
        for output in tracked_outputs:
            output.register_hook(partial(self._record_use, copy, copy.compare_values()))
        return _Origin(parameter, copy)


_observe_call: Any = torch.compiler.disable(AnchorObserver._observe_call)  # type: ignore[no-untyped-call]


@contextmanager
def suspend_anchor_observers() -> Iterator[None]:
    """Each open site adds an observer that slows every torch function. A load or a private pass needs none of them."""
    observers = _compat.remove_function_modes(lambda mode: isinstance(mode, AnchorObserver))
    try:
        yield
    finally:
        for observer in observers:
            if observer._is_observing:
                _compat.insert_outermost_function_mode(observer)


def _list_tensors(values: Iterable[Any]) -> list[Tensor]:
    groups = (value if isinstance(value, list | tuple) else [value] for value in values)
    return [item for group in groups for item in group if isinstance(item, Tensor)]
