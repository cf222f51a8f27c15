"""Connects each parameter of the gate and the experts to its `TensorMeter`, whatever adapts or shards it."""

import copy
import re
from collections import defaultdict
from functools import partial
from typing import Any

from torch import Tensor, nn

from moefed.torch._compat import is_transformed
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.batches import has_forward
from moefed.torch.observe.calls import Arguments, Keywords, list_parameter_names
from moefed.torch.observe.declared_rows import BackwardRows, DeclaredRows
from moefed.torch.observe.description import ModelDescription
from moefed.torch.observe.gradient_support import RowShape, is_measured_layer, list_long_axes, measure_call
from moefed.torch.observe.hooks import GradientReceiver, HookSet, select_call, select_nothing
from moefed.torch.observe.penalties import MIN_FITTED_ELEMENT_COUNT
from moefed.torch.observe.shared import SharedDeclaration, remove_wrappers
from moefed.torch.observe.tensor_meter import LayerCall, TensorMeter
from moefed.torch.observe.updates import UpdateTracker
from moefed.usage import RoundUsage

ADAPTER_SUFFIX = re.compile(r"\.(lora_[AB]|parametrizations\.weight)\..*")
OWNER_SUFFIX = re.compile(r"(^|\.)((base_layer|parametrizations)\..*|[^.]*)$")


def find_tensor_key(path: str) -> str:
    """Return a name that a weight shares with the parameters of its adapters and of its parametrization."""
    return ADAPTER_SUFFIX.sub(".weight", remove_wrappers(path))


def index_tensors(binding: ModelBinding) -> dict[str, int]:
    """Return the index in the `UsageLog` of each parameter of the gate and the experts, by part name."""
    layout, key_indexes, part_indexes = binding.layout, dict[str, int](), {}
    for part in (part for group in (layout.gate, *layout.experts) for part in group.parts):
        if (location := binding.locations.get(part.name)) and isinstance(location.get_tensor(), nn.Parameter):
            index = key_indexes.setdefault(find_tensor_key(location.path), len(key_indexes))
            part_indexes[part.name] = len(layout.experts) + index
    return part_indexes


class TensorTracker:
    """Without floors it only finds the shared parameters that no data has trained."""

    def __init__(
        self,
        binding: ModelBinding,
        hooks: HookSet,
        updates: UpdateTracker,
        description: ModelDescription,
        shared: SharedDeclaration,
    ) -> None:
        self._model, self._updates, self._description = binding.model, updates, description
        self.meters: dict[str, TensorMeter] = {}
        """By part name."""
        self._meters_by_key: dict[str, TensorMeter] = {}
        self._keys: dict[str, str] = {}
        roles = {part.name: part.role for part in binding.layout.gate.parts}
        owners: dict[str, list[TensorMeter]] = defaultdict(list)
        for name, index in index_tensors(binding).items():
            location, role = binding.locations[name], roles.get(name)
            if (key := find_tensor_key(location.path)) not in self._meters_by_key:
                if role != "shared" and not updates.tracks_records:
                    continue
                rows_key = shared.groups[name].rows_key if name in shared.groups else None
                meter = self._meters_by_key[key] = TensorMeter(updates, index, location, rows_key, role == "shared")
                owner_path = OWNER_SUFFIX.sub("", location.path)
                if role is not None and updates.log.record_limit:
                    self._select_axes(meter, key, self._get_layer(owner_path), role == "router")
                if updates.tracks_records and (role == "shared" or meter.axes):
                    owners[owner_path].append(meter)
            self.meters[name] = self._meters_by_key[key]
        for path, meters in owners.items():
            module, layer = self._model.get_submodule(path), self._get_layer(path)
            if path and is_measured_layer(layer):
                observe_call = partial(self._observe_layer, path, layer, list_parameter_names(layer), meters)
                hooks.observe_output(module, select_call, observe_call)
            elif path and has_forward(module):
                hooks.observe_inputs(module, select_nothing, partial(self._observe_owner, path, meters))
        if self.meters:
            updates.batches.observe_inputs("", self._observe_root)

    def _get_layer(self, path: str) -> Any:
        module = self._model.get_submodule(path)
        return module.get_base_layer() if hasattr(type(module), "get_base_layer") else module  # type: ignore[operator]

    def _select_axes(self, meter: TensorMeter, key: str, layer: nn.Module, is_router: bool) -> None:
        """A router's columns stand for those of its experts, which read the same data."""
        tables = set(map(remove_wrappers, self._description.position_tables or ()))
        owner_key, _, name = key.rpartition(".")
        if key in tables or owner_key in tables:
            return
        is_embedding = isinstance(layer, nn.Embedding | nn.EmbeddingBag)
        if is_router:
            meter.axes = [1] if name == "weight" and isinstance(layer, nn.Linear) and is_measured_layer(layer) else []
        elif is_embedding or (is_measured_layer(layer) and type(layer).__name__ != "NonDynamicallyQuantizableLinear"):
            meter.axes = [] if name != "weight" else [0] if is_embedding else [0, 1]
        elif not type(layer).__module__.startswith(("transformers.", "torch.nn.")) or isinstance(
            layer, nn.RNNBase | nn.RNNCellBase | nn.ParameterList | nn.ParameterDict | nn.Bilinear | nn.Sequential
        ):
            # The other layers of those packages, such as attention, read only activations.
            meter.axes = list_long_axes(meter.location.get_tensor().shape)
        meter.measures_gradient = not is_router

    def list_meters(self) -> list[TensorMeter]:
        return list(self._meters_by_key.values())

    def add_records(self, rows: DeclaredRows) -> None:
        """Call it before the `BatchTracker` receives them."""
        updates, previous = self._updates, self._updates.backward_rows
        kept = () if previous.has_gradient else previous.declarations
        updates.backward_rows = BackwardRows((*kept[: len(kept) - updates.batches.are_records_unused], rows))
        self._watch_parameters("")

    def _watch_parameters(self, path: str) -> bool:
        """Return whether any is trainable. Adapters, FSDP and `requires_grad_` change them between passes."""
        is_trainable = False
        for name, parameter in self._model.get_submodule(path).named_parameters(path, remove_duplicate=False):
            if parameter.requires_grad and not is_transformed(parameter):
                key = self._keys.get(name) or self._keys.setdefault(name, find_tensor_key(name))
                if (meter := self._meters_by_key.get(key)) is not None:
                    meter.watch_parameter(parameter)
                    is_trainable = True
        return is_trainable

    def _observe_root(self, tensors: dict[str, Tensor]) -> None:
        if self._updates.diverted_passes is None:
            rows, batch = self._updates.backward_rows, self._updates.batches.use_batch()
            rows.is_training, rows.has_input_gradient = self._model.training, batch.has_input_gradient
            self._watch_parameters("")

    def _observe_owner(self, path: str, meters: list[TensorMeter]) -> None:
        self._begin_call(path, meters)

    def _begin_call(self, path: str, meters: list[TensorMeter]) -> bool:
        """Return whether the call can add anything."""
        if not self._updates.tracks_records:
            return False
        self._updates.batches.use_batch()
        return any(meter.needs_gradient() for meter in meters) and self._watch_parameters(path)

    def _observe_layer(
        self,
        path: str,
        layer: nn.Module,
        names: tuple[str, ...],
        meters: list[TensorMeter],
        arguments: Arguments,
        keywords: Keywords,
    ) -> GradientReceiver | None:
        if not self._begin_call(path, meters) or not (declarations := self._updates.backward_rows.declarations):
            return None
        inputs, rows, measure = [*arguments, *map(keywords.get, names[len(arguments) :])], declarations[-1], None
        weight = next((meter for meter in meters if meter.needs_support()), None)
        if weight is not None and _is_measurable(inputs[0], reads_any_input=weight.measures_gradient):
            keys = (batch := self._updates.batches.get_batch()).record_keys
            row_count = len(rows.keys if isinstance(keys, str) else keys)
            counts = [row_count, *(int(mask.sum()) for key, mask in rows.masks.items() if key == weight.rows_key)]
            grids = (grid for grid in batch.shapes.values() if len(grid) > 1 and row_count in set(grid[:2]) - {0})
            row_lengths = {grid[0] * grid[1]: grid[0] * grid[1] // row_count for grid in grids}
            shape = RowShape(tuple(filter(None, counts)), self._description.batch_axis != 0, row_lengths)
            measure = measure_call(layer, inputs, shape)
        for meter in meters:
            meter.is_layer_called = True

        def receive_gradient(gradient: Tensor) -> None:
            for meter in meters:
                meter.add_call(LayerCall(rows, measure(gradient) if measure and meter is weight else None))

        return receive_gradient

    def complete_usage(self, usage: RoundUsage) -> None:
        """Add what the meters know besides records. No task may be pending."""
        supports = {}
        for meter in (meter for meter in self.list_meters() if meter.axes):
            supports[meter] = self._updates.log.supports[meter.index]
            if (pending := meter.get_pending_usage()) is not None and pending.support.patient_counts:
                supports[meter] = copy.deepcopy(supports[meter])
                supports[meter].add_counts(pending.support)
        for name, meter in self.meters.items():
            if meter.has_data_gradient is not None:
                # A bias that is too short to tell has the result of its layer's weight.
                weight = self._meters_by_key.get(
                    f"{find_tensor_key(meter.location.path).rpartition('.')[0]}.weight", meter
                )
                is_short = meter.location.get_tensor().numel() < MIN_FITTED_ELEMENT_COUNT
                is_penalized = is_short and weight.has_data_gradient is False and weight.has_penalty
                usage.has_gradient[name] = meter.has_data_gradient and not is_penalized
            if (support := supports.get(meter)) is not None:
                usage.common_indexes |= {(name, axis): flags.copy() for axis, flags in support.is_common.items()}
                for axis in support.counts.sparse_axes & support.is_common.keys():
                    usage.sparse_indexes[name, axis] = support.is_common[axis] | (
                        support.counts.unit_counts.get(axis, 0) > 0
                    )


def _is_measurable(inputs: object, reads_any_input: bool) -> bool:
    """A router's input is measured only if it is data."""
    if not isinstance(inputs, Tensor) or inputs.is_nested or is_transformed(inputs) or not inputs.numel():
        return False
    return reads_any_input or not inputs.requires_grad
