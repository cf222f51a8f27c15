"""Adds up the tokens and the records of the passes through one module's experts."""

# mypy: allow-untyped-calls

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch import _compat
from moefed.torch.model.binding import Location
from moefed.torch.model.sharding import get_local_shard
from moefed.torch.observe.batches import MISSING_RECORDS
from moefed.torch.observe.description import MANUAL_ADVICE
from moefed.torch.observe.forward_pass import TRAINING_PRIORITY, ForwardPass, LayerPasses, TokenLocator
from moefed.torch.observe.hooks import GradientReceiver, copy_to_host
from moefed.torch.observe.layouts import Credits
from moefed.torch.observe.updates import GradientMeter, UpdateTracker, are_dense
from moefed.usage import Flags, Indexes, Usage


class ExpertMeter(GradientMeter[Usage]):
    """`experts` are below `path` in `model`. `fused_locations` are the tensors that have a row for each of them."""

    def __init__(
        self,
        tracker: UpdateTracker,
        experts: Sequence[int],
        model: Module,
        path: str,
        fused_locations: Sequence[Location] = (),
    ) -> None:
        self._model, self.path, self._fused_locations = model, path, fused_locations
        self._has_positions = False
        super().__init__(tracker, np.array(experts, np.int64))

    def _create_usage(self) -> Usage:
        return self._tracker.log.create_usage(len(self.indexes))

    def _list_parameters(self) -> Iterable[Tensor]:
        return self.list_parameters(self.path)

    def list_parameters(self, path: str) -> list[Tensor]:
        """An adapter may have replaced the module at `path` with a wrapper, which holds the trainable parameters."""
        parameters = self._model.get_submodule(path.split(".base_layer")[0]).parameters()
        return [parameter for parameter in parameters if parameter.requires_grad]

    def reset_usage(self) -> None:
        super().reset_usage()
        self.is_called = False
        self._has_row_gradient: Flags = np.zeros(len(self.indexes), bool)
        """Without an optimizer, the fused experts whose rows may have had a gradient since the last step."""
        self._reached_passes: list[tuple[ForwardPass, Tensor | None]] = []
        """The passes whose output has a gradient in the running backward pass."""

    def awaits_step(self) -> bool:
        """Return whether `.grad` may hold passes that this round has not counted."""
        tracker = self._tracker
        is_pending = self in tracker.active_meters and not len(tracker.queue)
        return is_pending and (self._has_optimizer() or not tracker.has_pass_run)

    def retain_accumulated_tokens(self) -> None:
        """Reset everything else. Without their records, these tokens cannot lift an expert over the floors."""
        token_counts, gradients = self._accumulated.token_counts, self._gradients
        self.reset_usage()
        self._accumulated.token_counts, self._gradients = token_counts, gradients
        self._tracker.active_meters[self] = None

    def _find_full_sets(self, total: Usage) -> tuple[Flags, Flags]:
        return total.records.is_full[self.indexes], total.positions.is_full[self.indexes]

    def needs_records(self) -> bool:
        has_records, has_positions = self._find_full_sets(self._tracker.log.stable_total)
        return self._tracker.tracks_records and not (has_records & (has_positions | (not self._has_positions))).all()

    def _prepare_pass(self, forward_pass: ForwardPass) -> None:
        self._tracker.has_pass_run = True
        locate_tokens = forward_pass.locate_tokens if self._tracker.tracks_records else None
        forward_pass.locate_tokens = locate_tokens and partial(self._note_positions, locate_tokens)
        if locate_tokens is not None:
            forward_pass.layer.passes.append(forward_pass)

    def _note_positions(self, locate_tokens: TokenLocator, tokens: Indexes) -> Credits:
        credits = locate_tokens(tokens)
        self._has_positions |= credits.positions is not None
        return credits

    def watch_pass(self, forward_pass: ForwardPass, path: str) -> GradientReceiver | None:
        """Return the receiver of the output's gradient. Adapters and FSDP change the parameters between passes."""
        if not forward_pass.token_count:
            return None
        self.is_called, tracker = True, self._tracker
        self._prepare_pass(forward_pass)
        if not (parameters := self.list_parameters(path)):
            if forward_pass.locate_tokens is not None:
                device = next(self._model.get_submodule(path).parameters(), torch.empty(0)).device
                tracker.queue.add_task(partial(self._count_frozen_pass, forward_pass), device)
                tracker.bound_tasks()
            return None
        if tracker.diverted_passes is not None:
            return partial(self._divert_pass, forward_pass)
        tracker.bound_tasks()
        for parameter in parameters:
            self.watch_parameter(parameter)
        return partial(self._receive_output_gradient, forward_pass)

    def _count_frozen_pass(self, forward_pass: ForwardPass) -> None:
        (layer := LayerPasses()).passes.append(own_pass := replace(forward_pass, layer=layer, is_reached=True))
        total, tokens = self._tracker.log.frozen_usage, own_pass.find_real_tokens(None)
        total.add_usage(
            own_pass.measure_usage(*tokens, self._find_full_sets(total), self._create_usage()), self.indexes
        )

    def add_pass(self, forward_pass: ForwardPass, device: torch.device) -> None:
        """Count a pass without waiting for its gradient."""
        tracker, size, forward_pass.is_reached = self._tracker, len(self.indexes), True

        def check_range() -> None:
            indexes = forward_pass.selection
            if indexes is not None and (indexes.min() < 0 or indexes.max() >= size):
                raise InvalidInputError(f"experts spans {indexes.min()} to {indexes.max()}, expected 0 to {size - 1}")

        self._prepare_pass(forward_pass)
        if tracker.diverted_passes is not None:
            tracker.queue.add_task(partial(tracker.diverted_passes.append, (self.indexes, forward_pass, None)), device)
            return
        for parameter in () if self._handles else self._list_parameters():
            self.watch_parameter(parameter)  # Only to notice backward passes.
        if device.type == "cpu":
            check_range()
        else:
            tracker.queue.add_task(check_range, device)
        tracker.queue.add_task(partial(self._count_pass, forward_pass, None), device)
        self._finish_update(is_direct=True)
        tracker.bound_tasks()

    def _divert_pass(self, forward_pass: ForwardPass, gradient: Tensor) -> None:
        if (passes := self._tracker.diverted_passes) is not None:
            entry = self.indexes, forward_pass, forward_pass.copy_gradient_flags(gradient)
            self._tracker.queue.add_task(partial(passes.append, entry), gradient.device)

    def _receive_output_gradient(self, forward_pass: ForwardPass, gradient: Tensor) -> None:
        _compat.call_after_backward(self._reached_passes.clear)
        self._reached_passes.append((forward_pass, forward_pass.copy_gradient_flags(gradient)))

    def _receive_gradient(self, parameter: Tensor, gradient: Tensor | None) -> None:
        if gradient is None:
            return
        passes, self._reached_passes, tracker = self._reached_passes, [], self._tracker
        tracker.has_new_pass = True
        if self._begin_backward() and self._fused_locations and not tracker.optimized_ids:
            _compat.call_after_backward(partial(self._observe_backward_end, dict(self._gradients)))
        for forward_pass, has_gradient in passes:
            tracker.active_meters[self], tracker.has_expert_gradient = None, True
            tracker.highest_priority = max(tracker.highest_priority, forward_pass.priority)
            is_training = forward_pass.priority == TRAINING_PRIORITY
            if is_training and forward_pass.locate_tokens and not tracker.batches.has_received_records:
                raise InvalidInputError(MISSING_RECORDS)
            tracker.queue.add_task(partial(self._count_pass, forward_pass, has_gradient), gradient.device)

    def _count_pass(self, forward_pass: ForwardPass, gradient_flags: Tensor | None) -> None:
        is_real, has_gradient = forward_pass.find_real_tokens(gradient_flags)
        is_full = self._find_full_sets(self._tracker.log.stable_total)
        whole_pass = forward_pass.measure_usage(is_real, has_gradient, is_full, self._create_usage())
        for usage in self._select_usages(forward_pass.priority):
            # Several backward passes through one forward pass count each token once.
            if (is_counted := forward_pass.counted_tokens.get(usage)) is None:
                usage.add_usage(whole_pass)
                forward_pass.counted_tokens[usage] = is_real
            else:
                is_new = is_real & ~is_counted
                usage.add_usage(forward_pass.measure_usage(is_new, has_gradient, is_full, self._create_usage()))
                forward_pass.counted_tokens[usage] = is_real | is_counted

    def _find_trained_rows(self) -> tuple[Tensor, torch.device] | None:
        """Return whether each fused expert has a gradient, unless a trained parameter lacks a row for each."""
        gradients, fused_ids = self._list_gradients(), {id(location.get_tensor()) for location in self._fused_locations}
        if not (are_dense(gradients) and fused_ids.issuperset(map(id, self._gradients))):
            return None
        if any(len(gradient) != len(self.indexes) for gradient in gradients):
            return None
        matrices, device = (gradient.detach().reshape(len(gradient), -1) for gradient in gradients), gradients[0].device
        flags = [((matrix.amax(1) != 0) | (matrix.amin(1) != 0)).to(device) for matrix in matrices]
        return copy_to_host(torch.stack(flags).any(0)), device

    def _examine_gradients(self, is_skipped: Tensor | None) -> None:
        """Treat a fused expert as frozen in a step in which its output had a gradient and its rows have none."""
        super()._examine_gradients(is_skipped)
        if (rows := self._find_trained_rows()) is not None:
            flags, device = rows
            self._tracker.queue.add_task(lambda: None if is_skipped else self._forget_masked(flags.numpy()), device)

    def _observe_backward_end(self, previous_gradients: dict[Tensor, object]) -> None:
        """A writer has no hook, and may clear `.grad` unobserved, so masks are detected before it."""
        is_accumulated = any(entry is not previous_gradients.get(key) for key, entry in self._gradients.items())
        flags, device = (self._find_trained_rows() if is_accumulated else None) or (None, None)

        def forget_experts() -> None:
            # A hook that has applied the gradients may have zeroed all of them.
            self._has_row_gradient |= flags.numpy() if flags is not None and flags.any() else True
            self._forget_masked(self._has_row_gradient)

        self._tracker.queue.add_task(forget_experts, device)

    def _forget_masked(self, has_gradient: Flags) -> None:
        for usage in (self._accumulated, self._unapplied):
            if (is_masked := usage.has_output_gradient & ~has_gradient).any():
                if usage is self._accumulated:
                    self._tracker.log.frozen_usage.add_usage(usage, self.indexes)
                usage.retain_indexes(~is_masked)

    def _commit_usage(self, usage: Usage) -> None:
        super()._commit_usage(usage)
        self._has_row_gradient[:] = False


class UncalledExperts:
    """Refuses a `forward` that trains an expert without calling it, in a round's first pass. Its tokens are unknown."""

    def __init__(self, tracker: UpdateTracker, meters: Sequence[ExpertMeter]) -> None:
        self._tracker, self._meters = tracker, meters
        self.reset_round()
        tracker.batches.observe_outputs(self._observe_outputs)

    def reset_round(self) -> None:
        self._has_pass = False

    def _observe_outputs(self, *outputs: Tensor) -> None:
        # In the private loop, one patient's pass must not decide whether another's is examined.
        if self._has_pass or self._tracker.diverted_passes is not None:
            return
        self._has_pass, uncalled_meters = True, (meter for meter in self._meters if not meter.is_called)
        meters = {id(tensor): meter for meter in uncalled_meters for tensor in meter.list_parameters(meter.path)}
        nodes: list[Any] = [output.grad_fn for output in outputs if meters]
        visited_nodes = {None}
        while nodes:
            if (node := nodes.pop()) not in visited_nodes:
                visited_nodes.add(node)
                for index, (child, _) in enumerate(node.next_functions):
                    nodes.append(child)
                    if (meter := meters.get(id(getattr(child, "variable", None)))) is not None:
                        node.register_hook(partial(self._check_gradient, meter, index))

    def _check_gradient(self, meter: ExpertMeter, index: int, gradients: Sequence[Tensor | None], _: object) -> None:
        """A call without tokens, or a zero term for DistributedDataParallel, trains nothing."""
        if (gradient := gradients[index]) is not None and get_local_shard(gradient).any():
            raise ModelMismatchError(
                f"the model's forward trains the parameters of {meter.path!r} without calling that module, so its "
                f"tokens cannot be counted. Call it, compute a penalty outside of forward, or {MANUAL_ADVICE}"
            )
