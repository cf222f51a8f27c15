"""Hooks that count the tokens that trained each expert.

Tokens are counted when the backward pass reaches the expert's output. An evaluation pass has no backward pass, and
under gradient checkpointing only one of the two forward passes has, so neither needs to be detected.

A token counts if the model's two-dimensional `attention_mask` marks it as real. Where no mask can be matched with the
tokens, it counts if its gradient is not zero, which excludes padding that does not reach the loss.
"""

import inspect
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.utils.hooks import RemovableHandle

from moefed.errors import ModelMismatchError
from moefed.torch.binding import ModelBinding

MANUAL_ADVICE = 'pass routing="manual" and call Site.record_routing before the experts run'
INDEX_DTYPES = (torch.int64, torch.int32)

Arguments = tuple[Any, ...]
Keywords = dict[str, Any]


class MaskTracker:
    """Holds the `attention_mask` of the pass that is running through a module."""

    def __init__(self, module: Module) -> None:
        self._signature = inspect.signature(module.forward)
        self._mask: Tensor | None = None

    def capture_mask(self, arguments: Arguments, keywords: Keywords) -> None:
        mask = (dict(zip(self._signature.parameters, arguments, strict=False)) | keywords).get("attention_mask")
        self._mask = mask.reshape(-1) != 0 if isinstance(mask, Tensor) and mask.ndim == 2 else None

    def restore_in_backward(self, arguments: Arguments, keywords: Keywords, output: Any) -> None:
        """Reentrant checkpointing repeats layers during the backward pass, when other passes may have run since."""
        mask, tensor = self._mask, _find_tensor(output)
        if tensor is not None and tensor.requires_grad:
            tensor.register_hook(lambda _: setattr(self, "_mask", mask))  # type: ignore[no-untyped-call]

    def get_mask(self, token_count: int) -> Tensor | None:
        return self._mask if self._mask is not None and len(self._mask) == token_count else None


class TokenCounter:
    def __init__(self, binding: ModelBinding) -> None:
        self._binding = binding
        self.reset_counts()
        self._handles: list[RemovableHandle] = []
        self._mask_trackers: dict[Module, MaskTracker] = {}

    def remove_hooks(self) -> None:
        while self._handles:
            self._handles.pop().remove()

    def reset_counts(self) -> None:
        self._token_counts: Counter[int] = Counter()
        self._has_forward_run = False

    def read_counts(self) -> dict[int, int]:
        return dict(sorted((+self._token_counts).items()))

    peek_counts = read_counts

    def has_forward_run(self) -> bool:
        return self._has_forward_run

    def _record_forward(self, arguments: Arguments, keywords: Keywords) -> None:
        self._has_forward_run = True

    def record_routing(self, experts: Tensor, is_training: bool, mask: Tensor | None) -> None:
        self._has_forward_run = True
        if is_training:
            self._token_counts.update((experts if mask is None else experts[mask.bool()]).reshape(-1).tolist())

    def observe_modules(self) -> None:
        """Hook the module that dispatches a layer's tokens where there is one, and each expert's module elsewhere."""
        owners = self._map_module_owners()
        dispatchers: dict[str, dict[int, int]] = defaultdict(dict)
        for expert, group in enumerate(self._binding.layout.experts):
            locations = [self._binding.locations[part.name] for part in group.parts]
            fused_rows = {(location.path.rpartition(".")[0], location.row) for location in locations}
            path, row = fused_rows.pop()
            if row is not None and not fused_rows and _has_forward(locations[0].module):
                dispatchers[path][row] = expert
                continue
            path = self._find_expert_module(expert, [location.path for location in locations], owners)
            parent_path, _, name = path.rpartition(".")
            if _is_switch_dispatcher(self._binding.model.get_submodule(parent_path)):
                dispatchers[parent_path][int(name.removeprefix("expert_"))] = expert
            else:
                self._observe_expert(expert, self._binding.model.get_submodule(path))
        for path, experts in dispatchers.items():
            self._observe_dispatcher(path, [experts[row] for row in range(len(experts))])

    def _map_module_owners(self) -> dict[str, set[int | None]]:
        """Map each module's path to the experts that have tensors below it; None stands for the gate."""
        layout = self._binding.layout
        owners: dict[str, set[int | None]] = defaultdict(set)
        for owner, group in [(None, layout.gate), *enumerate(layout.experts)]:
            for part in group.parts:
                for path in _list_ancestors(self._binding.locations[part.name].path):
                    owners[path].add(owner)
        return owners

    def _find_expert_module(self, expert: int, tensor_paths: list[str], owners: Mapping[str, set[int | None]]) -> str:
        """Return the outermost callable module that holds all of the expert's tensors, and no other merged ones."""
        for path in _list_ancestors(tensor_paths[0]):
            holds_all = all(tensor_path.startswith(f"{path}.") for tensor_path in tensor_paths)
            if holds_all and owners[path] == {expert} and _has_forward(self._binding.model.get_submodule(path)):
                return path
        raise ModelMismatchError(
            f"no module with a forward method holds only {tensor_paths[0]}'s expert; {MANUAL_ADVICE}"
        )

    def _add_hooks(
        self,
        module: Module,
        before: Callable[[Arguments, Keywords], None],
        after: Callable[[Arguments, Keywords, Any], Any],
    ) -> None:
        # `copy.deepcopy` gives a copy of the model the same hooks, which must ignore it.
        self._handles += [
            module.register_forward_pre_hook(
                lambda called, *inputs: before(*inputs) if called is module else None, with_kwargs=True
            ),
            module.register_forward_hook(
                lambda called, *inputs: after(*inputs) if called is module else None, with_kwargs=True
            ),
        ]

    def _observe_expert(self, expert: int, module: Module) -> None:
        def count_tokens(gradient: Tensor) -> dict[int, int]:
            return {expert: int(_find_trained_tokens(gradient).sum())}

        self._add_hooks(
            module, self._record_forward, lambda _, __, output: self._count_in_backward(output, count_tokens)
        )

    def _observe_dispatcher(self, path: str, experts: Sequence[int]) -> None:
        mask_tracker = self._track_mask(path)

        def read_selection(arguments: Arguments, keywords: Keywords) -> Tensor:
            """Return the layer's expert indexes as [tokens, k]. The index `len(experts)` means no expert."""
            values = [*arguments, *keywords.values()][1:]
            tensors = (value for value in values if isinstance(value, Tensor))
            indexes = next((tensor for tensor in tensors if tensor.dtype in INDEX_DTYPES), None)
            if indexes is None:
                raise ModelMismatchError(f"module {path!r} was called without expert indexes; {MANUAL_ADVICE}")
            if is_one_hot:
                return torch.where(indexes.any(-1), indexes.argmax(-1), len(experts))
            return indexes.reshape(-1, indexes.shape[-1]) if indexes.ndim > 1 else indexes[:, None]

        def count_selection(indexes: Tensor) -> dict[int, int]:
            rows, counts = indexes.unique(return_counts=True)  # type: ignore[no-untyped-call]
            pairs = zip(rows.tolist(), counts.tolist(), strict=True)
            return {experts[row]: count for row, count in pairs if 0 <= row < len(experts)}

        def schedule_count(arguments: Arguments, keywords: Keywords, output: Any) -> Any:
            indexes = read_selection(arguments, keywords)
            mask = mask_tracker.get_mask(len(indexes)) if mask_tracker else None

            def count_tokens(gradient: Tensor) -> dict[int, int]:
                is_real = gradient.reshape(len(indexes), -1).any(1) if mask is None else mask
                return count_selection(indexes[is_real.to(indexes.device)])

            return self._count_in_backward(output, count_tokens)

        module = self._binding.model.get_submodule(path)
        is_one_hot = _is_switch_dispatcher(module)
        self._add_hooks(module, self._record_forward, schedule_count)

    def _track_mask(self, path: str) -> MaskTracker | None:
        """Track the innermost enclosing module that takes `input_ids` and `attention_mask`.

        In an encoder-decoder model that is the encoder or the decoder, each with its own mask.
        """
        for module in map(self._binding.model.get_submodule, reversed(_list_ancestors(path))):
            if {"input_ids", "attention_mask"} <= inspect.signature(module.forward).parameters.keys():
                if module not in self._mask_trackers:
                    tracker = self._mask_trackers[module] = MaskTracker(module)
                    self._add_hooks(module, tracker.capture_mask, tracker.restore_in_backward)
                return self._mask_trackers[module]
        return None

    def _count_in_backward(self, output: Any, count_tokens: Callable[[Tensor], dict[int, int]]) -> Any:
        """Add the counts, once, when `output` receives its gradient. Return the output that the model must use."""
        tensor = _find_tensor(output)
        if tensor is None or not tensor.requires_grad or tensor.numel() == 0:
            return output
        if tensor is output:
            # The hook of a view is lost if the model then modifies the view in place.
            tensor = output = tensor.clone()
        token_counts, is_counted = self._token_counts, False

        def add_counts(gradient: Tensor | None) -> None:
            nonlocal is_counted
            if not is_counted and gradient is not None:
                is_counted = True
                token_counts.update(count_tokens(gradient))

        tensor.register_hook(add_counts)
        return output


def _has_forward(module: Module) -> bool:
    return type(module).forward is not Module.forward


def _is_switch_dispatcher(module: Module) -> bool:
    """Switch keeps a module per expert, below one that receives a one-hot selection without the dropped tokens."""
    return type(module).__name__ == "SwitchTransformersExperts"


def _list_ancestors(path: str) -> list[str]:
    """Return the paths of the modules that enclose `path`, starting with the root's, which is empty."""
    names = path.split(".")
    return [".".join(names[:length]) for length in range(len(names))]


def _find_tensor(value: Any) -> Tensor | None:
    """Return `value` if it is a tensor, or else the first tensor among its items."""
    items = value.values() if isinstance(value, Mapping) else value if isinstance(value, tuple | list) else [value]
    return next((item for item in items if isinstance(item, Tensor)), None)


def _find_trained_tokens(gradient: Tensor) -> Tensor:
    """Return whether each token has a gradient. The last axis holds features, except in a batch of images."""
    return gradient.flatten(1).any(1) if gradient.ndim > 3 else gradient.any(-1)
