"""Finds the memory in a PyTorch model that corresponds to each tensor of the cluster's layout.

The layout has the checkpoint's names. transformers 5 renames some tensors when it loads them, and fuses each layer's
experts into two tensors, so a name that the model lacks is translated.
"""

import re
from collections.abc import Container, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from numpy.typing import NDArray

from moefed._arguments import TensorArgument
from moefed.errors import ModelMismatchError
from moefed.layout import Layout, TensorPart

RENAMES = (
    (".block_sparse_moe.input_linear.weight", ".block_sparse_moe.experts.gate_up_proj"),
    (".block_sparse_moe.output_linear.weight", ".block_sparse_moe.experts.down_proj"),
    (".block_sparse_moe.router.layer.", ".block_sparse_moe.router."),
    (".block_sparse_moe.", ".mlp."),
)
DTYPE_NAMES = {torch.float32: "F32", torch.float16: "F16", torch.bfloat16: "BF16"}
PROJECTION_NAME = re.compile(r"(.*\.experts)\.([0-9]+)\.(w[123]|gate_proj|up_proj|down_proj)\.weight")


@dataclass(frozen=True)
class Location:
    """A tensor of the model, or a slice of it. It is looked up on each use, because `Module.to` replaces buffers."""

    path: str
    module: torch.nn.Module
    row: int | None
    """The expert's index on axis 0, if the tensor is fused in memory."""
    row_slice: slice | None = None

    def get_tensor(self) -> torch.Tensor:
        tensor: torch.Tensor = getattr(self.module, self.path.rpartition(".")[2])
        return tensor

    def get_view(self) -> torch.Tensor:
        # `data` has its own version counter: loading one row must not invalidate a graph that used other rows.
        view = self.get_tensor().data
        if self.row is not None:
            view = view[self.row]
        return view if self.row_slice is None else view[self.row_slice]


class ModelBinding:
    def __init__(self, model: torch.nn.Module, layout: Layout) -> None:
        self.model = model
        self.layout = layout
        paths = model.state_dict(keep_vars=True).keys()
        parts = [part for group in (layout.gate, *layout.experts, layout.frozen) for part in group.parts]
        self.locations = {part.name: self._locate_part(part, paths) for part in parts}
        self._check_parameters(parts)

    def _locate_part(self, part: TensorPart, paths: Container[str]) -> Location:
        for path, row, row_slice in _iterate_candidates(part):
            if path not in paths:
                continue
            location = Location(path, self.model.get_submodule(path.rpartition(".")[0]), row, row_slice)
            tensor = location.get_tensor()
            if tensor.is_meta:
                raise ModelMismatchError(f"the model's tensor {path} is on the meta device, which has no memory")
            has_row = row is None or (tensor.ndim > 0 and row < len(tensor))
            if not has_row or location.get_view().shape != part.shape:
                raise ModelMismatchError(
                    f"the cluster's tensor {part.name} has shape {list(part.shape)}, "
                    f"which does not fit the model's {path} of shape {list(tensor.shape)}"
                )
            return location
        raise ModelMismatchError(
            f"the model has no tensor {part.tensor_name}; "
            "if it is wrapped, as by torch.compile or DistributedDataParallel, pass the inner module"
        )

    def _check_parameters(self, parts: list[TensorPart]) -> None:
        """Require that every parameter is covered by the layout, and that tied tensors have one role."""
        first_parts: dict[int, TensorPart] = {}
        covered_counts: dict[int, int] = {}
        for part in parts:
            location = self.locations[part.name]
            key = id(location.get_tensor())
            first_part = first_parts.setdefault(key, part)
            is_tied = self.locations[first_part.name].path != location.path
            if is_tied and (first_part.role != part.role or part.role not in ("shared", "frozen", "local")):
                raise ModelMismatchError(
                    f"tensors {first_part.name} ({first_part.role}) and {part.name} ({part.role}) are tied in the "
                    "model, so both must be shared, frozen or local"
                )
            covered_counts[key] = covered_counts.get(key, 0) + location.get_view().numel()
        for name, parameter in self.model.named_parameters():
            if covered_counts.get(id(parameter), 0) < parameter.numel():
                raise ModelMismatchError(
                    f"the model's parameter {name} is missing from the cluster's layout, or larger"
                )

    def list_expert_locations(self, expert: int) -> list[Location]:
        """Return no locations for an expert that the model lacks."""
        return [self.locations[part.name] for part in self.layout.experts[expert].parts if part.name in self.locations]

    def is_trainable(self, location: Location) -> bool:
        return location.get_tensor().requires_grad

    def freeze_parameters(self) -> list[str]:
        """Turn off the gradients of the frozen parameters, and return the names of the frozen buffers."""
        buffer_names = []
        for part in self.layout.frozen.parts:
            tensor = self.locations[part.name].get_tensor()
            if part.role == "frozen" and isinstance(tensor, torch.nn.Parameter):
                tensor.requires_grad_(False)
                tensor.grad = None
            elif part.role == "frozen":
                buffer_names.append(part.name)
        return buffer_names

    def read_parts(self, names: Iterable[str]) -> dict[str, torch.Tensor]:
        """Return the parts on the CPU, in the model's dtype. They may share memory with the model."""
        return {name: self.locations[name].get_view().cpu() for name in names}

    def load_arrays(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        for name, array in arrays.items():
            self.locations[name].get_view().copy_(torch.from_numpy(array))
        # An enclosing autocast region would otherwise reuse its cast of the previous values.
        torch.clear_autocast_cache()

    def export_tensors(self, experts: Iterable[int]) -> list[TensorArgument]:
        """Return the gate and `experts`. Only a tensor that is strided, float64 or not on the CPU is copied."""
        tensors = []
        for group in (self.layout.gate, *(self.layout.experts[expert] for expert in experts)):
            for part in group.parts:
                view = self.locations[part.name].get_view()
                view = view.to("cpu", view.dtype if view.dtype in DTYPE_NAMES else torch.float32)
                data = view.contiguous().view(-1).view(torch.uint8).numpy()
                tensors.append(TensorArgument(part.name, DTYPE_NAMES[view.dtype], part.shape, data))
        return tensors


def _iterate_candidates(part: TensorPart) -> Iterator[tuple[str, int | None, slice | None]]:
    """Yield the path, row and slice at which the model may hold `part`, the checkpoint's own name first."""
    for name in (part.tensor_name, *(part.tensor_name.replace(old, new) for old, new in RENAMES)):
        yield name, part.row, None
        if part.role == "expert" and (match := PROJECTION_NAME.fullmatch(name)):
            prefix, row, projection = match[1], int(match[2]), match[3]
            if projection in ("w2", "down_proj"):
                yield f"{prefix}.down_proj", row, None
            elif projection in ("w1", "gate_proj"):
                yield f"{prefix}.gate_up_proj", row, slice(None, part.shape[0])
            else:
                yield f"{prefix}.gate_up_proj", row, slice(part.shape[0], None)
