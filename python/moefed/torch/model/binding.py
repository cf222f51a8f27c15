"""Reads and writes the parts of the cluster's layout in a PyTorch model. Nothing else accesses the model's weights."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import Module

from moefed._arguments import TensorArgument
from moefed.errors import ModelMismatchError
from moefed.layout import Layout, TensorPart
from moefed.torch.model.adapters import list_saved_modules
from moefed.torch.model.computed_buffers import restore_computed_buffers
from moefed.torch.model.configuration import check_configuration
from moefed.torch.model.conversion import Conversion, list_unexpected_names, plan_conversions
from moefed.torch.model.ranks import RankGroup
from moefed.torch.model.tensors import ModelTensors

DTYPE_NAMES = {torch.float32: "F32", torch.float16: "F16", torch.bfloat16: "BF16"}


@dataclass(frozen=True)
class Location:
    """The tensor of the model that holds a part."""

    path: str
    module: Module
    row: int | None
    """The expert's index on axis 0, if the tensor is fused in memory."""

    def get_tensor(self) -> Tensor:
        tensor: Tensor = getattr(self.module, self.path.rpartition(".")[2])
        return tensor


class _SavedTensors:
    """The model's values for one conversion, with the checkpoint's names and shapes: views, or copies on the CPU."""

    def __init__(self, conversion: Conversion, tensors: ModelTensors, includes_adapters: bool = False) -> None:
        self._conversion = conversion
        self._tensors = tensors
        self._values = [tensors.read_tensor(name, includes_adapters) for name in conversion.model_names]
        self._saved = conversion.convert_to_saved(self._values)
        addresses = {values.untyped_storage().data_ptr() for values in self._values}
        self._is_copy = any(tensor.untyped_storage().data_ptr() not in addresses for tensor in self._saved.values())
        if self._is_copy:
            self._saved = {name: tensor.cpu() for name, tensor in self._saved.items()}

    def get_part(self, part: TensorPart) -> Tensor:
        tensor = self._saved[part.tensor_name]
        return tensor if part.row is None else tensor[part.row]

    def write_to_model(self) -> None:
        results = self._conversion.convert_to_model(self._saved) if self._is_copy else self._values
        for name, values in zip(self._conversion.model_names, results, strict=True):
            self._tensors.write_tensor(name, values)


class ModelBinding:
    """Every rank builds one. Only the first rank calls the methods that access weights, and they act on all ranks."""

    def __init__(self, model: Module, layout: Layout, ranks: RankGroup | None = None) -> None:
        self.layout = layout
        groups = (layout.gate, *layout.experts, layout.frozen)
        self._parts = {part.name: part for group in groups for part in group.parts}
        saved_shapes = _build_saved_shapes(self._parts.values())
        self.tensors = ModelTensors(model, saved_shapes.keys(), ranks or RankGroup())
        self.model = self.tensors.model
        model_shapes = {name: torch.empty(tensor.shape, device="meta") for name, tensor in self.tensors.tensors.items()}
        conversions = plan_conversions(self.model, saved_shapes, model_shapes)
        self._conversions = {name: conversion for conversion in conversions for name in conversion.saved_names}
        self.locations: dict[str, Location] = {}
        """By part name. A part that the model lacks has no entry."""
        roles: dict[str, set[str]] = defaultdict(set)
        for part in self._parts.values():
            if conversion := self._conversions.get(part.tensor_name):
                name, row = conversion.locate_tensor(part.tensor_name)
                module = self.model.get_submodule(self.tensors.paths[name].rpartition(".")[0])
                self.locations[part.name] = Location(self.tensors.paths[name], module, part.row if row is None else row)
                for name in conversion.model_names:
                    roles[name].add(part.role)
        self._check_absent_parts()
        self._tied_names: list[tuple[str, str]] = []
        """The pairs of parts that are one tensor in the model."""
        self._check_tied_parts()
        self.tensors.bind_names(roles)
        check_configuration(self.model, layout.config)
        restore_computed_buffers(self.model)
        self._read_cache: dict[Conversion, _SavedTensors] | None = None
        self.loaded_dtypes: dict[str, torch.dtype] = {}
        """The dtype to which each part was rounded by its last load."""
        self._absent_values: dict[str, Tensor] = {
            part.name: torch.zeros(part.shape, device="cpu")
            for group in (layout.gate, *layout.experts)
            if group is layout.gate or any(part.name in self.locations for part in group.parts)
            for part in group.parts
            if part.name not in self.locations
        }
        """The loaded values of the parts that the model lacks but a submission includes, so their deltas are zero."""

    def _check_absent_parts(self) -> None:
        absent_parts = (part for part in self._parts.values() if part.name not in self.locations)
        absent_names = {part.tensor_name for part in absent_parts if part.role != "local"}
        if unexpected_names := list_unexpected_names(self.model, absent_names):
            raise ModelMismatchError(
                f"the model has no tensor {unexpected_names[0]}, and lacks {len(unexpected_names)} in all; "
                "pass the module whose state_dict was saved as the cluster's model"
            )

    def _check_tied_parts(self) -> None:
        """Require that tensors which are one in the model, but several in the layout, are never merged.

        Noise, the floors and a lossy encoding treat each tensor of the layout separately.
        """
        first_parts: dict[tuple[int, int | None], tuple[TensorPart, int]] = {}
        for index, group in enumerate((self.layout.gate, *self.layout.experts, self.layout.frozen)):
            for part in (part for part in group.parts if part.name in self.locations):
                location = self.locations[part.name]
                first, first_index = first_parts.setdefault((id(location.get_tensor()), location.row), (part, index))
                if self.locations[first.name].path == location.path:
                    continue
                problem = f"tensors {first.name} ({first.role}) and {part.name} ({part.role}) are tied in the model"
                remedy = (
                    "list one under [tied] in the cluster's layout file, or untie them in the model if the study has "
                    "begun or its checkpoint has unrelated values for them"
                )
                if (first.role, first_index) != (part.role, index) or group is not self.layout.frozen:
                    raise ModelMismatchError(f"{problem}, but the cluster would give them different values; {remedy}")
                self._tied_names.append((first.name, part.name))

    def _check_tied_values(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        """Two copies of a matrix differ by their noise. Independent matrices differ by more than the norm of each."""
        for names in self._tied_names:
            matrices = [arrays[name] for name in names if name in arrays and arrays[name].ndim > 1]
            if len(matrices) == 2 and np.linalg.norm(np.subtract(*matrices)) > min(map(np.linalg.norm, matrices)):
                raise ModelMismatchError(
                    f"tensors {names[0]} and {names[1]} are tied in the model, but have unrelated values in the "
                    "cluster's; untie them in the model"
                )

    def _group_by_conversion(self, names: Iterable[str]) -> dict[Conversion, list[TensorPart]]:
        parts = defaultdict(list)
        for part in (self._parts[name] for name in names if name in self.locations):
            parts[self._conversions[part.tensor_name]].append(part)
        return parts

    def list_expert_locations(self, expert: int) -> list[Location]:
        """Return no locations for an expert that the model lacks."""
        return [self.locations[part.name] for part in self.layout.experts[expert].parts if part.name in self.locations]

    def list_parts(self, model_names: Set[str]) -> list[str]:
        """Return the parts that are converted from any of the model's tensors `model_names`."""
        conversions = {it: self._conversions[self._parts[it].tensor_name] for it in self.locations if model_names}
        return [name for name, conversion in conversions.items() if not model_names.isdisjoint(conversion.model_names)]

    def check_modules(self, counts_shared_records: bool) -> None:
        """Require that the modules whose calls are counted are still those of the model."""
        modules = set(self.model.modules())
        for _, wrapper in list_saved_modules(self.model):
            modules -= set(wrapper.original_module.modules())
        for name, location in self.locations.items():
            role = self._parts[name].role
            is_counted = counts_shared_records if role == "shared" else role not in ("frozen", "local")
            tensor = self.get_current_tensor(name)
            has_moved = isinstance(tensor, torch.nn.Parameter) and tensor is not location.get_tensor()
            if is_counted and (has_moved or location.module not in modules) and ".original_module." not in name:
                raise ModelMismatchError(
                    f"the module of {location.path} was replaced after the Site was opened, as by peft's "
                    "modules_to_save or task_type, so its records were not counted; nothing was sent. Replace modules, "
                    "and call get_peft_model, before you open the Site"
                )

    def load_arrays(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        self.load_groups([arrays])

    def load_groups(self, groups: Iterable[Mapping[str, NDArray[Any]]]) -> None:
        """Load arrays by part name. A fused tensor is converted once for all consecutive groups that it has rows of."""
        self.tensors.refresh_tensors()
        fused: dict[Conversion, _SavedTensors] = {}
        for arrays in groups:
            self._check_tied_values(arrays)
            parts_by_conversion = self._group_by_conversion(arrays)
            for conversion in [conversion for conversion in fused if conversion not in parts_by_conversion]:
                fused.pop(conversion).write_to_model()
            for conversion, parts in parts_by_conversion.items():
                saved = fused.get(conversion) or _SavedTensors(conversion, self.tensors)
                for part in parts:
                    # A GPU converts the dtype faster than the host would.
                    loaded = (target := saved.get_part(part)).copy_(
                        torch.from_numpy(arrays[part.name]).to(target.device)
                    )
                    self.loaded_dtypes[part.name] = loaded.dtype
                if self.locations[parts[0].name].row is None:
                    saved.write_to_model()
                else:
                    fused[conversion] = saved
            for name in arrays.keys() & self._absent_values.keys():
                self._absent_values[name].copy_(torch.from_numpy(arrays[name]))
        for saved in fused.values():
            saved.write_to_model()
        # An enclosing autocast region would otherwise reuse its cast of the previous values.
        torch.clear_autocast_cache()

    def list_widened_parts(self) -> list[str]:
        """Return the parts, other than statistics, that were loaded in half precision and are read in another."""
        adapted_parts = set(self.list_parts(set(filter(self.tensors.has_adapter, self.tensors.tensors))))
        return [
            name
            for name, dtype in self.loaded_dtypes.items()
            if dtype.itemsize < 4
            and (name in adapted_parts or self.locations[name].get_tensor().dtype != dtype)
            and not self._parts[name].is_statistic
        ]

    @contextmanager
    def cache_reads(self) -> Iterator[dict[Conversion, _SavedTensors]]:
        """Within this context, in which the model must not change, each tensor is found and gathered only once."""
        if self._read_cache is not None:
            yield self._read_cache
            return
        self.tensors.refresh_tensors()
        self._read_cache = {}
        try:
            yield self._read_cache
        finally:
            self._read_cache = None

    def read_parts(self, names: Iterable[str]) -> dict[str, Tensor]:
        """Return the parts on the CPU, in the model's dtype. They may share memory with the model."""
        names, values = list(names), dict(self._absent_values)
        with self.cache_reads() as cache:
            for conversion, parts in self._group_by_conversion(names).items():
                if conversion not in cache:
                    cache[conversion] = _SavedTensors(conversion, self.tensors, includes_adapters=True)
                values |= {part.name: cache[conversion].get_part(part).cpu() for part in parts}
        return {name: values[name] for name in names}

    def get_current_tensor(self, part_name: str) -> Tensor:
        """Return the model's tensor that holds a part, as of the last refresh."""
        saved_name = self._parts[part_name].tensor_name
        return self.tensors.tensors[self._conversions[saved_name].locate_tensor(saved_name)[0]]

    def convert_to_parts(
        self, names: Iterable[str], get_values: Callable[[Tensor], Tensor]
    ) -> Iterator[tuple[str, Tensor]]:
        """Yield the parts `names` of a model whose every tensor is replaced by its `get_values`."""
        for conversion, parts in self._group_by_conversion(names).items():
            saved = conversion.convert_to_saved([get_values(self.tensors.tensors[it]) for it in conversion.model_names])
            for part in parts:
                yield part.name, saved[part.tensor_name] if part.row is None else saved[part.tensor_name][part.row]

    def export_tensors(self, experts: Iterable[int]) -> list[TensorArgument]:
        """Return the gate and `experts`. A contiguous tensor on the CPU is not copied, unless it is float64."""
        groups = (self.layout.gate, *(self.layout.experts[expert] for expert in experts))
        arguments = []
        for name, values in self.read_parts(part.name for group in groups for part in group.parts).items():
            values = values if values.dtype in DTYPE_NAMES else values.float()
            data = values.contiguous().view(-1).view(torch.uint8).numpy()
            arguments.append(TensorArgument(name, DTYPE_NAMES[values.dtype], tuple(values.shape), data))
        return arguments


def _build_saved_shapes(parts: Iterable[TensorPart]) -> dict[str, Tensor]:
    """Return a meta tensor for each tensor of the checkpoint. The last row of a fused tensor gives its length."""
    shapes = {part.tensor_name: part.shape if part.row is None else (part.row + 1, *part.shape) for part in parts}
    return {name: torch.empty(shape, device="meta") for name, shape in shapes.items()}
