"""Turns each call of a module into a `ForwardPass`, for each way in which a model hands tokens to its experts.

In a replay, an observer makes the same claims as in the real pass, and counts nothing.
"""

import math
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.utils.rnn import PackedSequence

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch._compat import Convolution
from moefed.torch.model.binding import Location
from moefed.torch.observe.batches import BatchTracker
from moefed.torch.observe.branch_inputs import InputReader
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
from moefed.torch.observe.dispatch_check import find_dispatch_fault
from moefed.torch.observe.forward_pass import ForwardPass, TokenLocator
from moefed.torch.observe.hooks import GradientReceiver, HookSet, copy_to_host, select_call
from moefed.torch.observe.layouts import Credits, Origin, TokenLayout
from moefed.torch.observe.row_contents import PlaceholderFilter
from moefed.torch.observe.row_matching import INDEX_DTYPES, RowSources
from moefed.torch.observe.shadow import SavedCall
from moefed.torch.observe.statistic_gradients import BATCH_NORMS, is_batch_norm
from moefed.torch.observe.updates import UpdateTracker, UsageMeter
from moefed.torch.observe.verification import Verifier
from moefed.usage import Indexes

INDEX_INPUT_NAME = re.compile("expert|top|rout|choice|select")


@dataclass
class ObservedModel:
    model: Module
    hooks: HookSet
    batches: BatchTracker
    updates: UpdateTracker
    verifier: Verifier
    tracks_records: bool

    @cached_property
    def has_batch_norm(self) -> bool:
        return any(isinstance(module, BATCH_NORMS) for module in self.model.modules())


class ModuleObserver:
    def __init__(self, observed: ObservedModel, path: str, meter: UsageMeter) -> None:
        self._observed, self.path, self._meter = observed, path, meter
        self._ancestors = observed.batches.observe_ancestors(path)
        self._has_positions = False

    def needs_records(self) -> bool:
        observed = self._observed
        return observed.tracks_records and (
            observed.batches.is_replaying or self._meter.needs_records(self._has_positions)
        )

    def _get_layout(self) -> TokenLayout:
        observed = self._observed
        return TokenLayout(observed.batches.use_batch(), self.path, self._ancestors, observed.verifier.resolve_claim)

    def _prepare_pass(self, layout: TokenLayout, forward_pass: ForwardPass) -> bool:
        """Return whether `forward_pass` is to be counted."""
        locate_tokens = forward_pass.locate_tokens if self._observed.tracks_records else None
        forward_pass.locate_tokens = locate_tokens and partial(self._note_positions, locate_tokens)
        if layout.batch.is_replay and locate_tokens and forward_pass.token_count:
            assert layout.batch.saved_call is not None
            layout.batch.saved_call.synchronize_devices()  # The locator reads copies from the device.
            with suppress(InvalidInputError):  # The real pass reports it, if it trains.
                locate_tokens(np.arange(forward_pass.token_count))
        return forward_pass.token_count > 0 and not layout.batch.is_replay

    def _note_positions(self, locate_tokens: TokenLocator, tokens: Indexes) -> Credits | None:
        credits = locate_tokens(tokens)
        self._has_positions |= credits is not None and credits.positions is not None
        return credits

    def _watch_pass(self, layout: TokenLayout, forward_pass: ForwardPass) -> GradientReceiver | None:
        if not self._prepare_pass(layout, forward_pass):
            return None
        forward_pass.priority = self._observed.model.training, not layout.batch.has_input_gradient
        # An adapter may have replaced the module at this path with a wrapper, which holds the trainable parameters.
        module = self._observed.model.get_submodule(self.path.split(".base_layer")[0])
        receiver, frozen_meter = self._meter.watch_pass(forward_pass, module.parameters()), self._meter.frozen_meter
        locate_tokens = forward_pass.locate_tokens
        if receiver is None and locate_tokens and frozen_meter and frozen_meter.needs_records(self._has_positions):
            forward_pass.locate_tokens = partial(_locate_known_tokens, locate_tokens)
            frozen_meter.add_pass(forward_pass, next(module.parameters(), torch.empty(0)).device)
        return receiver

    def _watch_expert_pass(self, layout: TokenLayout, forward_pass: ForwardPass) -> GradientReceiver | None:
        """A token whose gradient is only from batch statistics counts as a token, but credits no record."""
        receiver, statistics = self._watch_pass(layout, forward_pass), layout.batch.statistic_gradients
        if receiver is None or not (self._observed.has_batch_norm and self.needs_records()):
            return receiver
        statistics.has_consumer = True

        def receive_gradient(gradient: Tensor) -> None:
            forward_pass.add_direct_gradient(statistics.exclude_statistics(gradient))
            receiver(gradient)

        return receive_gradient


def _locate_known_tokens(locate_tokens: TokenLocator, tokens: Indexes) -> Credits | None:
    with suppress(InvalidInputError):
        return locate_tokens(tokens)
    return None


class DispatcherObserver(ModuleObserver):
    """A module that holds a layer's experts. `locations` has the parameters of each of them."""

    def __init__(
        self,
        observed: ObservedModel,
        path: str,
        meter: UsageMeter,
        locations: Sequence[Sequence[Location]],
        peers: list["DispatcherObserver"],
    ) -> None:
        super().__init__(observed, path, meter)
        self._module, self._locations, self._peers = observed.model.get_submodule(path), locations, peers
        self._names = list_parameter_names(self._module)
        self.index_input: str | None = None
        peers.append(self)
        meter.list_fused_tensors = lambda: [it.get_tensor() for it in locations[0] if it.row == 0]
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
            projection = layout.batch.project_tensor(tokens)
            locate_tokens = self._create_locator(layout, len(selection), tokens.shape, projection)
            forward_pass = ForwardPass(len(selection), selection, layout.get_mask(len(selection)), locate_tokens)
            return self._watch_dispatch(layout, forward_pass, call, tokens.device)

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
            rows, expert_count = list_tensors([arguments, keywords])[0], len(self._locations)
            token_count, row_indexes = len(rows) // expert_count, torch.arange(len(rows), device=rows.device)
            experts = (row_indexes // token_count).where(rows.any(1), -1)
            projection = self._get_layout().batch.project_tensor(rows)
            projection = None if projection is None else projection.reshape(expert_count, -1).sum(0)
            return self._watch_rows(experts, row_indexes % token_count, token_count, projection, arguments, keywords)

        self._observed.hooks.observe_output(self._module, select_call, observe_call)

    def observe_sorted_tokens(self, router: Any) -> None:
        """JetMoE's router returns the order of its flattened choices, their tokens and weights, and its logits."""
        routing: list[Any] = []

        def observe_router(order: Tensor, tokens: Tensor, weights: Tensor, logits: Tensor) -> None:
            experts = logits.topk(router.top_k).indices.flatten()[order]
            routing[:] = experts, tokens.clone(), len(logits), self._get_layout().batch.project_tensor(logits)

        self._observed.hooks.observe_output(router, _select_outputs, observe_router, select_output=None)
        self._observed.hooks.observe_output(self._module, select_call, lambda *call: self._watch_rows(*routing, *call))

    def _watch_rows(
        self, experts: Tensor, tokens: Tensor, token_count: int, projection: Tensor | None, *call: Any
    ) -> GradientReceiver | None:
        """The module received a copy of token `tokens[i]` for expert `experts[i]`."""
        layout, origins = self._get_layout(), copy_to_host(tokens)
        locate_tokens = self._create_locator(layout, token_count, (), projection)
        selection, mask = copy_to_host(experts[:, None]), layout.get_mask(token_count)
        forward_pass = ForwardPass(
            len(experts), selection, mask, lambda it: locate_tokens(origins.numpy()[it]), origins
        )
        return self._watch_dispatch(layout, forward_pass, Call(self._names, *call), experts.device)

    def _create_locator(
        self, layout: TokenLayout, token_count: int, shape: Sequence[int], projection: Tensor | None
    ) -> TokenLocator:
        return partial(layout.locate_tokens, Origin("experts", self.path), token_count, shape, projection)

    def _watch_dispatch(
        self, layout: TokenLayout, forward_pass: ForwardPass, call: Call, device: torch.device
    ) -> GradientReceiver | None:
        """The first call of each class is verified, and in a sampled pass one more layer on average."""
        verifier, receiver = self._observed.verifier, self._watch_expert_pass(layout, forward_pass)
        signature = type(self._module).__qualname__, self.index_input, self._module.training
        if receiver is None or not self._observed.batches.is_verifying:
            return receiver
        is_sampled = layout.batch.is_sampled and verifier.random.integers(len(self._peers)) == 0
        if is_sampled or signature not in verifier.checked_dispatches:
            verifier.checked_dispatches.add(signature)
            saved_call = SavedCall(self._module, call)

            def find_fault() -> str | None:
                choices = forward_pass.list_choices(len(self._locations))
                return find_dispatch_fault(saved_call, choices, self._locations, verifier.random)

            check = partial(verifier.check_dispatch, self.path, self.index_input or "tokens", find_fault)
            self._observed.updates.queue.add_task(check, device)
        return receiver


class SubsetObserver(ModuleObserver):
    """The module of one expert, which receives some of the batch's tokens."""

    def __init__(self, observed: ObservedModel, path: str, meter: UsageMeter, sources: RowSources | None) -> None:
        super().__init__(observed, path, meter)
        self._sources, module = sources, observed.model.get_submodule(path)
        convolutions = [it for it in module.modules() if isinstance(it, Convolution)]
        self._image_formats = {(len(it.kernel_size) + 2, it.out_channels) for it in convolutions}
        if sources is not None:
            sources.consumers.append(self.needs_records)
        self._add_hook(module)

    def _add_hook(self, module: Module) -> None:
        self._observed.hooks.observe_output(module, _select_input_and_output, self._observe_call)

    def _observe_call(self, tokens: Tensor | None, index: int, output: Tensor | None) -> GradientReceiver | None:
        return None if output is None else self._watch_expert_pass(*self._describe_call(tokens, index, output))

    def _describe_call(self, tokens: Tensor | None, index: int, output: Tensor) -> tuple[TokenLayout, ForwardPass]:
        # The last axis holds a token's features, unless a convolution made the output: then each image is one token.
        is_image = output.ndim == 1 or (output.ndim, *output.shape[1:2]) in self._image_formats
        token_count = len(output) if is_image else math.prod(output.shape[:-1])
        layout, locate_tokens = self._get_layout(), None
        if self._sources is not None and token_count and self.needs_records():
            locate_tokens = self._create_locator(layout, self._sources, index, tokens, output, token_count)
        return layout, ForwardPass(token_count, None, None, locate_tokens)

    def _create_locator(
        self, layout: TokenLayout, sources: RowSources, index: int, inputs: Tensor | None, output: Tensor, count: int
    ) -> TokenLocator:
        origin, shape, is_whole = (
            Origin("experts", sources.path),
            output.shape,
            layout.is_whole_batch(output.shape, count),
        )
        find_match = sources.create_matcher(layout, inputs, count)
        projection = layout.batch.project_tensor(output) if is_whole else None

        def locate_tokens(tokens: Indexes) -> Credits | None:
            layout.get_record_keys()
            if match := find_match(tokens):
                return match.locate_tokens(layout, origin)
            if is_whole:
                return layout.locate_tokens(origin, count, shape, projection, tokens)
            raise InvalidInputError(
                f"cannot tell which records reached {self.path}: its input is not a subset of the rows that its "
                f"router, its block or another module of that block received or returned; {MANUAL_ADVICE}"
            )

        return locate_tokens


class BranchObserver(SubsetObserver):
    """A module of shared tensors. Within a call of `library_parent`, only that one counts."""

    def __init__(
        self, observed: ObservedModel, path: str, meter: UsageMeter, sources: RowSources, library_parent: str | None
    ) -> None:
        super().__init__(observed, path, meter, sources)
        self._library_parent, self._placeholders = library_parent, PlaceholderFilter(observed.updates, meter)
        self._filters = self._placeholders, PlaceholderFilter(observed.updates, meter, is_second_input=True)
        self._other_inputs: list[Any] = []
        """Those of the call that is being observed."""
        self._has_one_input = False
        for ancestor in (it for it in self._ancestors if not observed.batches.encloses_experts(it)):
            reader = InputReader(observed.model.get_submodule(ancestor), ancestor)
            observed.batches.observe_inputs(ancestor, partial(self._observe_enclosing_call, ancestor, reader))

    def _observe_enclosing_call(self, path: str, reader: InputReader, tensors: dict[str, Tensor]) -> None:
        if not self._observed.batches.is_replaying and self.needs_records():
            padded_name = None
            if tensors and "mask" not in (name := next(iter(tensors))):
                words = reader.convert_words(tensors[name], list(tensors.values()))
                padded_name = name if words is not tensors[name] and reader.has_declared_padding else None
                tensors = tensors | {name: words}
            self._placeholders.observe_enclosing_call(self._observed.batches.get_batch(), path, tensors, padded_name)

    def needs_records(self) -> bool:
        if self._library_parent in self._observed.batches.called_paths:
            return False
        has_constant_input = any(it.has_only_placeholders for it in self._filters)
        return super().needs_records() or (self._observed.tracks_records and has_constant_input)

    def _add_hook(self, module: Module) -> None:
        self._reader = InputReader(module, self.path)
        self._observed.hooks.observe_each_output(module, self._reader.select_inputs, self._observe_output)

    def _observe_output(
        self, tokens: Tensor | None, others: list[Any], has_one_input: bool, index: int, output: Tensor | None
    ) -> GradientReceiver | None:
        self._other_inputs, self._has_one_input = others, has_one_input
        try:
            return self._observe_call(tokens, index, output)
        finally:
            self._other_inputs = []

    def _observe_call(self, tokens: Tensor | None, index: int, output: Tensor | None) -> GradientReceiver | None:
        """The model may use a pooled output or a hidden state. The first output counts, and the first to be reached."""
        if output is not None and self._observed.has_batch_norm:
            self._observed.batches.watch_statistics(output)
        batch = self._observed.batches.get_batch() if self.needs_records() else None
        if (
            batch is None
            or output is None
            or (output.is_nested and not output.requires_grad)  # As in a frozen `TransformerEncoder`.
            or (batch.is_replay and index and not batch.may_have_gradient(self.path, index))
        ):
            return None
        batch.call_counts[self.path] += index == 0
        (layout, forward_pass), call_index = self._describe_call(tokens, index, output), batch.call_counts[self.path]
        if (receiver := self._watch_pass(layout, forward_pass)) is None:
            return None
        batch.statistic_gradients.has_consumer = True
        if is_batch_norm(output.grad_fn):
            batch.statistic_gradients.watch_graph(output)

        def receive_gradient(gradient: Tensor) -> None:
            indexes = batch.reached_outputs.setdefault(self.path, {index})
            if index == 0 or index in indexes:
                indexes.add(index)
                receiver(batch.statistic_gradients.exclude_statistics(gradient))
                batch.gradient_flags[self.path, call_index] = forward_pass.gradient_flags

        return receive_gradient

    def _create_locator(
        self, layout: TokenLayout, sources: RowSources, index: int, inputs: Tensor | None, output: Tensor, count: int
    ) -> TokenLocator:
        shape, projection = output.shape, layout.batch.project_tensor(output)
        find_match = sources.create_matcher(layout, None if layout.is_whole_batch(shape, count) else inputs, count)
        is_packed = any(isinstance(it, PackedSequence) for it in self._other_inputs)

        def locate_tokens(tokens: Indexes) -> Credits | None:
            match = find_match(tokens)
            credits = None
            if match and layout.is_divisible(match.token_count):
                credits = match.locate_tokens(layout, Origin("branch input", sources.path))
            origin = Origin("branch", self.path, index)
            if credits is None or (is_packed and len(credits.keys) < len(tokens)):  # Equal positions are ambiguous.
                candidates = credits, layout.locate_tokens(origin, count, shape, projection, tokens)
                credits = max(filter(None, candidates), key=lambda it: len(it.keys), default=None)
            if credits is None and is_called_alone:
                self._meter.mark_uncountable()
            return credits

        batch = layout.batch
        is_called_alone = not (batch.is_replay or (batch.is_running(self.path) and len(batch.record_keys)))
        if inputs is None or batch.is_replay:
            return locate_tokens
        branch_inputs = self._reader.list_inputs(inputs, self._other_inputs, index)
        locator: TokenLocator = locate_tokens
        for placeholders, branch_input in zip(self._filters, branch_inputs, strict=False):
            locator = placeholders.wrap_locator(locator, branch_input, output, count, batch, self._has_one_input)
        return locator


class ManualObserver(ModuleObserver):
    """The observer of `Site.record_routing`, for a model that has an expert's tensor at `path`."""

    def observe_call(self, experts: Tensor, mask: Tensor | None) -> None:
        """`experts` has each token's choices on its last axis."""
        layout, selection = self._get_layout(), copy_to_host(experts.flatten(0, -2))
        projection = layout.batch.project_tensor(experts)
        locate_tokens = partial(layout.locate_tokens, Origin("manual", ""), len(selection), experts.shape, projection)
        forward_pass = ForwardPass(
            len(selection), selection, None if mask is None else copy_to_host(mask), locate_tokens
        )
        if self._prepare_pass(layout, forward_pass):
            # A model that runs with gradients may disable them here, as reentrant checkpointing does.
            has_gradients = torch.is_grad_enabled() or layout.batch.is_running(self.path)
            self._meter.add_pass(forward_pass, experts.device, checks_range=True, keeps_records=has_gradients)
            self._observed.updates.has_manual_pass = True


def _select_outputs(arguments: Arguments, keywords: Keywords, output: Any) -> list[Tensor]:
    return list_tensors(output)


def _select_input_and_output(arguments: Arguments, keywords: Keywords, output: Any) -> list[Any]:
    return [find_tensor([arguments, keywords]), 0, find_output(output)]
