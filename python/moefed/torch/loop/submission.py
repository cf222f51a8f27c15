"""Divides a round's training, and the progress carried into it, between the submission and the carry store."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np
import torch
from numpy.typing import NDArray

from moefed._arguments import Encoding, TensorArgument, convert_delta
from moefed.carry import CarryStore, Key, Progress, compute_magnitude, sample_weights
from moefed.errors import DivergenceError, ModelMismatchError
from moefed.site import Site
from moefed.snapshot import Snapshot
from moefed.torch.loop.upload_planner import Selection
from moefed.torch.loop.withholding import Arrays, Withholding
from moefed.torch.model.binding import ModelBinding

SAMPLED_EXPERT_COUNT = 4
SAMPLED_WORD_COUNT = 8192
"""The elements of each sampled tensor that are encoded to predict the size of a submission."""

MAX_ABS_STATISTIC_DELTA = 2.0**36
ROUNDING_TOLERANCE = 1e-5
"""The relative change that an average of equal weights may cause in a parameter without a gradient."""


class SubmissionBuilder:
    """Reads the model as it is at submission. `token_counts` are this round's, of the experts in the working set."""

    def __init__(
        self,
        site: Site,
        snapshot: Snapshot,
        binding: ModelBinding,
        carry: CarryStore,
        token_counts: Mapping[int, int],
        withholding: Withholding,
    ) -> None:
        self._site = site
        self._snapshot = snapshot
        self._binding = binding
        self._carry = carry
        self._token_counts = token_counts
        self._withholding = withholding
        self._buffer = np.empty(max(group.word_count for group in site.layout.experts), np.float32)
        """Serves each expert in turn, because the page faults of a new array cost more than the subtraction."""
        groups = site.layout.gate, *site.layout.experts
        self._statistic_names = {part.name for group in groups for part in group.parts if part.is_statistic}
        shared_names = {part.name for part in site.layout.gate.parts if part.role == "shared"} - self._statistic_names
        loaded = {name: torch.from_numpy(self._gate_base[name]) for name in sorted(shared_names)}
        self._untrained_names = self._find_untrained_tensors(loaded, binding.read_parts(loaded))
        self._edited_names = withholding.list_edited_parts().union(binding.list_widened_parts(), self._untrained_names)
        """The parts whose delta is not their value minus the base, rounded to their dtype."""
        self._check_unsendable_tensors()

    def _find_untrained_tensors(
        self, loaded: Mapping[str, torch.Tensor], trained: Mapping[str, torch.Tensor]
    ) -> set[str]:
        """Sent as trained, these would dilute the sites that train them."""
        names = set()
        for name, tensor in trained.items():
            match self._withholding.has_gradient.get(name):
                case False if tensor.isfinite().all():  # Only weight decay, momentum or a penalty has changed it.
                    names.add(name)
                case None if torch.allclose(tensor.float(), loaded[name], ROUNDING_TOLERANCE, atol=0):
                    names.add(name)
        return names

    def _check_unsendable_tensors(self) -> None:
        if self._site._floors.min_records + self._site._floors.min_positions == 0:
            return
        shared, buffers = self._withholding.shared, set(self._withholding.record_buffers)
        groups = self._site.layout.experts
        experts = (it for it in self._token_counts if any(part.name in buffers for part in groups[it].parts))
        for base in itertools.chain([self._gate_base], map(self._snapshot.read_expert, experts)):
            if names := self._list_changed_parts(base, buffers):
                raise ModelMismatchError(
                    f"tensor {names[0]} changed in this round, but could never pass the privacy floors, so nothing was "
                    "sent: it is a buffer whose rows may each be one record's, as in a queue of features. Have the "
                    "operator give it the role local, or the role statistic if it is a running average"
                )
        shared.check_parts(self._list_changed_parts(self._gate_base, shared.list_unsendable_parts()))

    def _list_changed_parts(self, base: Arrays, names: Iterable[str]) -> list[str]:
        deltas = self._subtract_base({name: base[name] for name in names if name in base})
        return [name for name, delta in deltas.items() if delta.any()]

    def _subtract_base(self, base: Arrays, *, overwrites_base: bool = False) -> Arrays:
        """Return the model's values minus those that it held when `base` was loaded into it."""
        deltas = {}
        for name, trained in self._binding.read_parts(base).items():
            loaded_dtype = self._binding.loaded_dtypes.get(name, trained.dtype)
            loaded = torch.from_numpy(base[name]).to(loaded_dtype).to(trained.dtype).float()
            if name in self._untrained_names:
                delta = torch.zeros_like(loaded)
            elif loaded.sum().isfinite():
                delta = torch.sub(trained.float(), loaded, out=loaded if overwrites_base else None)
            else:  # An unchanged infinity has a zero delta.
                delta = torch.where(trained == loaded, 0, trained.float() - loaded)
            deltas[name] = delta.numpy()
        return deltas

    def _compute_deltas(self, base: Arrays, *, overwrites_base: bool = False) -> Arrays:
        self._withholding.edit_deltas(deltas := self._subtract_base(base, overwrites_base=overwrites_base))
        for name, delta in deltas.items():
            max_magnitude = MAX_ABS_STATISTIC_DELTA if name in self._statistic_names else self._carry.max_abs_delta
            if not (magnitude := compute_magnitude(delta)) < max_magnitude:
                limit_name = "limit for statistics" if name in self._statistic_names else "max_abs_delta"
                raise DivergenceError(
                    f"the delta of tensor {name} has an element of magnitude {magnitude:g}, expected a finite value "
                    f"below the cluster's {limit_name} of {max_magnitude:g}"
                )
        return deltas

    @cached_property
    def _gate_base(self) -> Arrays:
        return self._snapshot.read_gate()

    @cached_property
    def _router_deltas(self) -> Arrays:
        return self._compute_gate_deltas(part.name for part in self._site.layout.gate.parts if part.role == "router")

    def _compute_gate_deltas(self, names: Iterable[str]) -> Arrays:
        return self._compute_deltas({name: self._gate_base[name] for name in sorted(names)})

    def _iterate_router_rows(self, expert: int) -> Iterator[tuple[str, slice]]:
        for part in self._site.layout.gate.parts:
            row = expert - (part.first_expert or 0)
            if part.role == "router" and 0 <= row < part.shape[0]:
                yield part.name, slice(row, row + 1)

    def _compute_expert_deltas(self, expert: int, output: NDArray[np.float32] | None = None) -> Arrays:
        """Statistics are left out: they change without training, and only their current value may be sent."""
        base, parts = self._snapshot.read_expert(expert, output), self._site.layout.experts[expert].parts
        return self._compute_deltas(
            {it.name: base[it.name] for it in parts if not it.is_statistic}, overwrites_base=True
        )

    def _get_buffer(self, expert: int) -> NDArray[np.float32]:
        return self._buffer[: self._site.layout.experts[expert].word_count]

    def has_router_changed(self) -> bool:
        return any(delta.any() for delta in self._router_deltas.values())

    def has_progress(self, expert: int) -> bool:
        """Records that changed nothing must not lift carried progress over the floors."""
        withholding = self._withholding
        is_carried = expert in self._carry.get_token_counts()
        if is_carried and (expert in withholding.shortfalls or not withholding.needs_records(expert)):
            return True
        deltas = self._compute_expert_deltas(expert, self._get_buffer(expert))
        return any(it.flat[:SAMPLED_WORD_COUNT].any() or it.any() for it in deltas.values())

    def _read_progress(self, expert: int, *, is_sent: bool = False) -> Progress:
        """Return the carried progress plus this round's, of the expert and of its row of each router."""
        deltas = self._compute_expert_deltas(expert) if expert in self._token_counts else {}
        if not Progress(deltas).has_changes():
            return self._carry.read_progress(expert)
        base, rows = self._snapshot.read_expert(expert), dict(self._iterate_router_rows(expert))
        deltas |= {name: self._router_deltas[name][row] for name, row in rows.items()}
        sample = sample_weights(base | {name: self._gate_base[name][row] for name, row in rows.items()}, deltas)
        progress = Progress(
            deltas, self._token_counts[expert], self._withholding.record_sets[expert], base_sample=sample
        )
        return self._withholding.compute_total(expert, progress, is_sent=is_sent)

    def measure_encoded_fraction(self, experts: Sequence[int], encoding: Encoding) -> float:
        """Predict the encoded size of the gate and `experts`, as a fraction of their float32 size, from samples."""
        layout = self._site.layout
        sampled_experts = experts[:: -(-len(experts) // SAMPLED_EXPERT_COUNT)]
        gate_fraction = self._measure_group(self._gate_base, encoding, overwrites_base=False)
        bases = (self._snapshot.read_expert(expert, self._get_buffer(expert)) for expert in sampled_experts)
        fractions = [self._measure_group(base, encoding, overwrites_base=True) for base in bases]
        word_counts = layout.gate.word_count, sum(layout.experts[expert].word_count for expert in experts)
        return float(np.average([gate_fraction, sum(fractions) / len(fractions)], weights=word_counts))

    def _measure_group(self, base: Arrays, encoding: Encoding, *, overwrites_base: bool) -> float:
        encoded_bytes = 0.0
        for name, array in base.items():
            start = max(0, array.size - SAMPLED_WORD_COUNT) // 2
            sample = slice(start, start + SAMPLED_WORD_COUNT)
            weights = array.flat[sample]
            deltas = self._compute_deltas({name: array}, overwrites_base=overwrites_base)[name].flat[sample]
            is_exact = encoding == "quantized" and name in self._router_deltas
            sample_bytes = self._site._measure_encoded_bytes(deltas, weights, "lossless" if is_exact else encoding)
            encoded_bytes += sample_bytes * max(1, array.size / SAMPLED_WORD_COUNT)
        # Each sample has a header, of which a stripe of many small tensors has one.
        return min(1.0, encoded_bytes / sum(array.nbytes for array in base.values()))

    def export_tensors(self, selection: Selection) -> tuple[list[TensorArgument], dict[Key, Progress | None]]:
        """Return the weights to submit, copied only where they are edited, and the updates of the carry store.

        They are weights rather than deltas because the lossless encoding is shortest for a difference of two weights.
        """
        deltas, updates = self._withholding.split_shared_deltas(
            self._gate_base, self._compute_gate_deltas, bool(selection.tokens)
        )
        deltas |= self._compute_gate_deltas(self._edited_names & self._gate_base.keys() - deltas.keys())
        weights = {name: self._gate_base[name] + delta for name, delta in deltas.items()}
        router_deltas = {
            name: delta - self._withholding.compute_router_decay(name, delta, self._gate_base[name])
            for name, delta in self._router_deltas.items()
        }
        carried_keys = self._carry.get_token_counts()
        for expert in selection.tokens:
            names = (part.name for part in self._site.layout.experts[expert].parts)
            if expert not in carried_keys and self._edited_names.isdisjoint(names):
                continue
            deltas = self._withholding.bound_deltas(expert, self._read_progress(expert, is_sent=True))
            base = self._snapshot.read_expert(expert)
            if self._withholding.withholds_statistics(expert):
                weights |= base
            weights |= {name: base[name] + deltas[name] for name in base.keys() & deltas.keys()}
            for name, row in self._iterate_router_rows(expert):
                router_deltas[name][row] = deltas[name]
        for name, delta in router_deltas.items():
            if not np.array_equal(delta, self._router_deltas[name]):
                weights[name] = self._gate_base[name] + delta
        tensors = self._binding.export_tensors(selection.tokens)
        tensors = [convert_delta(it.name, weights[it.name]) if it.name in weights else it for it in tensors]
        return tensors, updates | dict.fromkeys(selection.tokens)

    def iterate_withheld_progress(self, selection: Selection) -> Iterator[tuple[Key, Progress]]:
        discarded_experts = selection.omitted_tokens.keys() | selection.unchanged_tokens.keys()
        for expert in selection.carried_tokens.keys() & self._token_counts.keys() - discarded_experts:
            if self._withholding.approaches_floors(expert):
                yield expert, self._read_progress(expert)

    def iterate_changed_progress(self, experts: Iterable[int]) -> Iterator[tuple[Key, Progress]]:
        for expert in sorted(experts):
            if (progress := self._read_progress(expert)).has_changes():
                yield expert, progress
