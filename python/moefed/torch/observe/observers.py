"""Turns each call of a module into a `ForwardPass`, for each way in which a model hands tokens to its experts."""

import math
import re
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch._compat import Convolution
from moefed.torch.observe.batches import BatchTracker
from moefed.torch.observe.calls import (
    Arguments,
    Call,
    Keywords,
    find_output,
    find_tensor,
    list_parameter_names,
    list_tensors,
)
from moefed.torch.observe.description import MANUAL_ADVICE, format_remedy
from moefed.torch.observe.expert_meter import ExpertMeter
from moefed.torch.observe.forward_pass import ForwardPass, LayerPasses, TokenLocator
from moefed.torch.observe.hooks import (
    GradientReceiver,
    HookSet,
    copy_to_host,
    select_call,
    select_nothing,
    select_outputs,
)
from moefed.torch.observe.layouts import Credits, TokenLayout, TokenOrders
from moefed.torch.observe.row_matching import RowSources
from moefed.usage import Indexes

INDEX_DTYPES = (torch.int64, torch.int32)
INDEX_INPUT_NAME = re.compile("expert|top|rout|choice|select")


@dataclass
class ObservedModel:
    model: Module
    hooks: HookSet
    batches: BatchTracker
    orders: TokenOrders


class ModuleObserver:
    """Observes the module at `path`, which holds experts of `layer`."""

    def __init__(self, observed: ObservedModel, path: str, layer: str, meter: ExpertMeter) -> None:
        self._observed, self.path, self._layer, self._meter = observed, path, layer, meter
        self._ancestors = observed.batches.observe_ancestors(path)

    def _get_layout(self) -> TokenLayout:
        return TokenLayout(self._observed.batches.use_batch(), self._layer, self._ancestors, self._observed.orders)

    def _watch_pass(self, layout: TokenLayout, forward_pass: ForwardPass) -> GradientReceiver | None:
        forward_pass.priority = self._observed.model.training, not layout.batch.has_input_gradient
        forward_pass.layer = layout.batch.cache.setdefault((LayerPasses, self._layer), forward_pass.layer)
        return self._meter.watch_pass(forward_pass, self.path)


class DispatcherObserver(ModuleObserver):
    """A module that holds a layer's experts."""

    def __init__(self, observed: ObservedModel, path: str, layer: str, meter: ExpertMeter) -> None:
        super().__init__(observed, path, layer, meter)
        self._module = observed.model.get_submodule(path)
        self._names = list_parameter_names(self._module)
        self.index_input: str | None = None
        observed.hooks.fixed_modules.add(self._module)

    def observe_indexes(self, declared_input: str | None, is_one_hot: bool) -> None:
        """The module is called as `(tokens, expert_indexes, routing_weights)`."""

        def observe_call(arguments: Arguments, keywords: Keywords) -> GradientReceiver | None:
            call = Call(self._names, arguments, keywords)
            tokens, indexes, weights = self._find_inputs(call.list_named_tensors(), declared_input)
            if is_one_hot:
                indexes = indexes.any(-2)
            elif weights is not None:
                # A token that was dropped for capacity keeps its index, and gets a weight of zero.
                indexes = indexes.where(weights != 0, -1)
            if indexes.ndim == 1 or indexes.shape == tokens.shape[:-1]:
                indexes = indexes[..., None]
            if tokens.ndim == 3 and indexes.shape[:-1] == tokens.shape[:1]:
                indexes = indexes[:, None].expand(-1, tokens.shape[1], -1)  # One choice routes a whole sequence.
            selection, layout = copy_to_host(indexes.flatten(0, -2)), self._get_layout()
            locate_tokens = partial(layout.locate_tokens, len(selection), tokens.shape)
            forward_pass = ForwardPass(len(selection), selection, layout.get_mask(len(selection)), locate_tokens)
            return self._watch_pass(layout, forward_pass)

        self._observed.hooks.observe_output(self._module, select_call, observe_call)

    def _find_inputs(self, tensors: dict[str, Tensor], name: str | None) -> tuple[Tensor, Tensor, Tensor | None]:
        tokens, *others = [it for it in tensors.values() if it.is_floating_point()] or [
            *tensors.values(),
            torch.empty(0),
        ]
        names = (key for key, it in tensors.items() if it.dtype in INDEX_DTYPES and it is not tokens)
        name = name or min(names, key=lambda key: ("mask" in key, not INDEX_INPUT_NAME.search(key)), default="")
        indexes, self.index_input = tensors.get(name), name
        if indexes is None or len(indexes) not in (len(tokens), math.prod(tokens.shape[:-1])):
            raise ModelMismatchError(
                f"module {self.path!r} received no expert indexes for its tokens. If one of its inputs {list(tensors)} "
                f"has them, {format_remedy(f'expert_indexes={{{self.path!r}: NAME}}')}; otherwise {MANUAL_ADVICE}"
            )
        return (
            tokens,
            indexes,
            next((it for it in others if it.is_floating_point() and it.shape == indexes.shape), None),
        )

    def observe_repeated_tokens(self) -> None:
        """Llama 4 gives each expert every token, scaled by its routing weight."""

        def observe_call(arguments: Arguments, keywords: Keywords) -> GradientReceiver | None:
            rows, expert_count = list_tensors([arguments, keywords])[0], len(self._meter.indexes)
            token_count, row_indexes = len(rows) // expert_count, torch.arange(len(rows), device=rows.device)
            experts = (row_indexes // token_count).where(rows.any(1), -1)
            return self._watch_rows(experts, row_indexes % token_count, token_count)

        self._observed.hooks.observe_output(self._module, select_call, observe_call)

    def observe_sorted_tokens(self, router: Any) -> None:
        """JetMoE's router returns the order of its flattened choices, their tokens and weights, and its logits."""
        routing: list[Any] = []

        def observe_router(order: Tensor, tokens: Tensor, weights: Tensor, logits: Tensor) -> None:
            experts = logits.topk(router.top_k).indices.flatten()[order]
            routing[:] = experts, tokens.clone(), len(logits)

        self._observed.hooks.observe_output(router, select_outputs, observe_router, select_output=None)
        self._observed.hooks.observe_output(self._module, select_nothing, lambda: self._watch_rows(*routing))

    def _watch_rows(self, experts: Tensor, tokens: Tensor, token_count: int) -> GradientReceiver | None:
        """The module received a copy of token `tokens[i]` for expert `experts[i]`."""
        layout, origins = self._get_layout(), copy_to_host(tokens)

        def locate_rows(rows: Indexes) -> Credits:
            return layout.locate_tokens(token_count, (), origins.numpy()[rows])

        selection, mask = copy_to_host(experts[:, None]), layout.get_mask(token_count)
        return self._watch_pass(layout, ForwardPass(len(experts), selection, mask, locate_rows, origins))


class SubsetObserver(ModuleObserver):
    """The module of one expert, which receives some of the batch's tokens."""

    def __init__(self, observed: ObservedModel, path: str, meter: ExpertMeter, sources: RowSources | None) -> None:
        super().__init__(observed, path, sources.path if sources else path, meter)
        self._sources, module = sources, observed.model.get_submodule(path)
        convolutions = [layer for layer in module.modules() if isinstance(layer, Convolution)]
        self._image_formats = {(len(layer.kernel_size) + 2, layer.out_channels) for layer in convolutions}
        observed.hooks.observe_output(module, _select_input_and_output, self._observe_call)

    def _observe_call(self, tokens: Tensor | None, output: Tensor | None) -> GradientReceiver | None:
        if output is None:
            return None
        # The last axis holds a token's features, unless a convolution made the output: then each image is one token.
        is_image = output.ndim == 1 or (output.ndim, *output.shape[1:2]) in self._image_formats
        token_count = len(output) if is_image else math.prod(output.shape[:-1])
        layout, locate_tokens = self._get_layout(), None
        if self._sources is not None and token_count and self._sources.is_needed(layout.batch):
            locate_tokens = self._create_locator(layout, self._sources, tokens, output.shape, token_count)
        return self._watch_pass(layout, ForwardPass(token_count, None, None, locate_tokens))

    def _create_locator(
        self, layout: TokenLayout, sources: RowSources, inputs: Tensor | None, shape: torch.Size, token_count: int
    ) -> TokenLocator:
        find_match = sources.create_matcher(layout, inputs, token_count)

        def locate_tokens(tokens: Indexes) -> Credits:
            layout.get_record_keys()
            if match := find_match(tokens):
                return match.locate_tokens(layout)
            if layout.is_whole_batch(shape, token_count):
                return layout.locate_tokens(token_count, shape, tokens)
            raise InvalidInputError(
                f"cannot tell which records reached {self.path}: its input is not a subset of the rows that its "
                f"router, its block or another module of that block received or returned; {MANUAL_ADVICE}"
            )

        return locate_tokens


class ManualObserver(ModuleObserver):
    """The observer of `Site.record_routing`, for a model that has an expert's tensor at `path`."""

    def observe_call(self, experts: Tensor, mask: Tensor | None) -> None:
        """`experts` has each token's choices on its last axis."""
        layout, selection = self._get_layout(), copy_to_host(experts.flatten(0, -2))
        locate_tokens = partial(layout.locate_tokens, len(selection), experts.shape)
        mask = None if mask is None else copy_to_host(mask)
        self._meter.add_pass(ForwardPass(len(selection), selection, mask, locate_tokens), experts.device)


def _select_input_and_output(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [find_tensor([arguments, keywords]), find_output(output)]
