"""A model's tensors by name, whole, whatever wraps, adapts, replicates or shards them.

Invariant: every parameter is bound to the cluster's layout, or belongs to an adapter of one that is.

The first rank calls the methods, and the other ranks take part through `RankGroup` operations.
"""

import re
from collections import defaultdict
from collections.abc import Container, Mapping

import torch
from torch import Tensor
from torch.nn import Module, Parameter

from moefed.errors import ModelMismatchError
from moefed.torch._compat import CHECKPOINTED_CHILD, get_child
from moefed.torch.model.adapters import Adapter, AdapterSet, list_saved_modules
from moefed.torch.model.ranks import RankGroup
from moefed.torch.model.sharding import assign_tensor, gather_tensor, is_sharded, list_shard_ranks

WRAPPER_PREFIXES = ("module.", "_module.", "_orig_mod.", "base_model.model.")
"""What DistributedDataParallel, Opacus, torch.compile and peft put before the names of the model that they wrap."""
WRAPPER_COMPONENT = re.compile(rf"\b(_orig_mod|base_layer|{CHECKPOINTED_CHILD})\.")
"""What torch.compile, peft and checkpoint_wrapper put into the names of a submodule that they wrap."""
SAMPLE_LENGTH = 64
"""About this many elements of each parameter are compared between the ranks."""


class ModelTensors:
    def __init__(self, model: Module, saved_names: Container[str], ranks: RankGroup) -> None:
        self.model = _unwrap_model(model, saved_names)
        self.paths: dict[str, str] = {}
        self.tensors: dict[str, Tensor] = {}
        self._saved_names = saved_names
        self._ranks = ranks
        self._bound_shapes: dict[str, torch.Size] = {}
        self.frozen_names: set[str] = set()
        self._local_names: list[str] = []
        self._originals: dict[str, Tensor] = {}
        """The tensors of which peft's `modules_to_save` trains a copy. They run while the adapters are disabled."""
        self.adapter_set = AdapterSet(self.model)
        self._adapters_by_weight: dict[int, list[Adapter]] = {}
        self._refresh_on_every_rank = ranks.register_operation(self._refresh_own_tensors)
        self.reset_adapters = ranks.register_operation(self.adapter_set.reset_adapters)
        self.check_adapters = ranks.register_operation(self.adapter_set.check_start)
        self.check_adapter_products = ranks.register_operation(self.adapter_set.has_nonzero_product)
        self._gather_on_every_rank = ranks.register_operation(self._gather_tensor)
        self._assign_on_every_rank = ranks.register_operation(self._assign_tensor)
        self._sample_on_every_rank = ranks.register_operation(self._sample_parameters)
        self.freeze_on_every_rank = ranks.register_operation(self._freeze_parameters)
        self._find_tensors()

    def _find_tensors(self) -> None:
        # `state_dict` also makes FSDP2 shard the parameters that a pass without a backward left gathered.
        state = self.model.state_dict(keep_vars=True)
        paths = [path for path, value in state.items() if isinstance(value, Tensor)]
        # A `state_dict` hook may return copies.
        state.update(self.model.named_parameters(remove_duplicate=False))
        state.update(self.model.named_buffers(remove_duplicate=False))
        wrapped_paths = {path.replace(f"{CHECKPOINTED_CHILD}.", ""): path for path in state}
        paths = [wrapped_paths.get(path, path) for path in paths]
        self.paths, self._originals = {self._remove_wrappers(path): path for path in paths}, {}
        for wrapper_path, wrapper in list_saved_modules(self.model):
            adapter_name = next((it for it in wrapper.active_adapters if it in wrapper.modules_to_save), None)
            for key in wrapper.original_module.state_dict():
                name, original_path = (
                    self._remove_wrappers(f"{wrapper_path}.{key}"),
                    f"{wrapper_path}.original_module.{key}",
                )
                if adapter_name is not None and original_path not in self._saved_names:
                    copy_path = f"{wrapper_path}.modules_to_save.{adapter_name}.{key}"
                    self._originals[name] = state[self.paths.pop(self._remove_wrappers(original_path))]
                    self.paths[name] = self.paths.pop(self._remove_wrappers(copy_path))
        self.tensors = {name: state[path] for name, path in self.paths.items()}
        for name, tensor in self.tensors.items():
            if tensor.is_meta:
                raise ModelMismatchError(f"the model's tensor {name} is on the meta device, which has no memory")
            if is_sharded(tensor) and not set(list_shard_ranks(tensor)) <= set(self._ranks.global_ranks):
                raise ModelMismatchError(
                    f"the model's tensor {name} is sharded over ranks {list_shard_ranks(tensor)}, but process_group "
                    f"has only ranks {self._ranks.global_ranks}"
                )

    def _remove_wrappers(self, path: str) -> str:
        return path if path in self._saved_names else WRAPPER_COMPONENT.sub("", path)

    def bind_names(self, roles: Mapping[str, set[str]]) -> None:
        """`roles` has those of the parts of each tensor that is in the layout."""
        self._bound_shapes = {name: self.tensors[name].shape for name in roles}
        self.frozen_names = {name for name in roles if roles[name] == {"frozen"}}
        self._local_names = [name for name in roles if roles[name] == {"local"}]
        self._check_parameters(requires_gradient=False)

    def _check_parameters(self, *, requires_gradient: bool) -> None:
        """Check the invariant, with `requires_gradient` only for the parameters that can train."""
        for name, shape in self._bound_shapes.items():
            if name not in self.tensors or self.tensors[name].shape != shape:
                raise ModelMismatchError(
                    f"the model no longer has the tensor {name} of shape {list(shape)}; merge or remove the adapter, "
                    "parametrization or wrapper that replaced it"
                )
        known_ids = {id(self.tensors[name]) for name in self._bound_shapes}
        self.adapter_set.find_adapters(known_ids)
        self._adapters_by_weight = defaultdict(list)
        for adapter in self.adapter_set.adapters:
            self._adapters_by_weight[id(adapter.get_weight())].append(adapter)
        for name in sorted(self.frozen_names):
            if self.has_adapter(name) or name in self._originals:
                raise ModelMismatchError(
                    f"the cluster's tensor {name} is frozen, so the training of its adapter cannot be sent; leave it "
                    "out of target_modules, target_parameters and modules_to_save"
                )
        self._originals = {name: tensor for name, tensor in self._originals.items() if id(tensor) not in known_ids}
        self._check_adapted_tensors()
        known_ids.update(map(id, [*self._get_factors().values(), *self._originals.values()]))
        for name, tensor in self.model.named_parameters():
            if (tensor.requires_grad or not requires_gradient) and tensor.numel() > 0 and id(tensor) not in known_ids:
                raise ModelMismatchError(
                    f"the model's parameter {name} is missing from the cluster's layout. If it belongs to an adapter "
                    "other than peft's plain LoRA, add the adapter inside the round and merge it before the submission"
                )

    def _check_adapted_tensors(self) -> None:
        """Require that adding each adapter to its weight gives the function that the model computes with it."""
        original_names = {id(tensor): name for name, tensor in self._originals.items()}
        for name, tensor in self.tensors.items():
            if id(tensor) in original_names:
                raise ModelMismatchError(
                    f"modules_to_save trains a copy of {original_names[id(tensor)]}, but not of {name}, which is tied "
                    "to it in the cluster's model; leave it out, and set requires_grad on the tied tensor instead"
                )
            for adapter in (it for it in self._adapters_by_weight.get(id(tensor), ()) if it.is_applied):
                if name in self._local_names:
                    raise ModelMismatchError(
                        f"the cluster's tensor {name} is local, so each load would discard the training of its "
                        "adapter; list its module in modules_to_save instead of target_modules"
                    )
                if self.model.get_submodule(self.paths[name].rpartition(".")[0]) is not adapter.layer.get_base_layer():
                    raise ModelMismatchError(
                        f"the weight of {adapter.path} is tied to {name}, which its adapter would change too once it "
                        "is published; leave it out of target_modules, and set requires_grad on the tied tensor instead"
                    )

    def refresh_tensors(self) -> None:
        """Look the tensors up again, because `Module.to`, FSDP2 and peft replace them."""
        self._refresh_on_every_rank()

    def _refresh_own_tensors(self) -> None:
        self._find_tensors()
        self._check_parameters(requires_gradient=True)

    def _get_factors(self) -> dict[str, Tensor]:
        return {
            f"{adapter.path}.lora_{letter}.{adapter.name}.weight": factor.weight
            for adapter in self.adapter_set.adapters
            for letter, factor in zip("AB", adapter.list_factors(), strict=True)
        }

    def get_local_tensors(self) -> dict[str, Tensor]:
        """Return the tensors that can train and that no load overwrites."""
        return {name: self.tensors[name] for name in self._local_names} | self._get_factors()

    def get_trainable_tensors(self) -> dict[str, Tensor]:
        return {it: self.tensors[it] for it in self._bound_shapes if it not in self.frozen_names} | self._get_factors()

    def get_unbound_buffers(self) -> dict[str, Tensor]:
        """Return the dense buffers that no load overwrites, persistent or not."""
        bound_ids = set(map(id, [*(self.tensors[name] for name in self._bound_shapes), *self._originals.values()]))
        buffers = {self._remove_wrappers(path): it for path, it in self.model.named_buffers(remove_duplicate=False)}
        return {
            name: it
            for name, it in (self.tensors | buffers).items()
            if not (id(it) in bound_ids or isinstance(it, Parameter) or it.is_meta) and it.layout == torch.strided
        }

    def has_adapter(self, name: str) -> bool:
        return id(self.tensors[name]) in self._adapters_by_weight

    def _freeze_parameters(self) -> None:
        for name in self.frozen_names:
            self.tensors[name].requires_grad_(False).grad = None

    def read_tensor(self, name: str, includes_adapters: bool) -> Tensor:
        """Return the model's own memory, or a copy on the CPU if the tensor is sharded or its adapters are added."""
        includes_adapters = includes_adapters and self.has_adapter(name)
        if not (includes_adapters or is_sharded(self.tensors[name])):
            return self.tensors[name].data
        tensor = self._gather_on_every_rank(name, includes_adapters)[0]
        assert tensor is not None
        return tensor

    def _gather_tensor(self, name: str, includes_adapters: bool) -> Tensor | None:
        values = gather_tensor(self.tensors[name])
        if includes_adapters:
            values = values.to(torch.promote_types(values.dtype, torch.float32))
            for adapter in self._adapters_by_weight[id(self.tensors[name])]:
                values = values + adapter.compute_product() if adapter.is_applied else values
        return values.cpu() if self._ranks.index == 0 else None

    def write_tensor(self, name: str, values: Tensor) -> None:
        """Give every rank `values`, which may be the modified result of `read_tensor`."""
        self._assign_on_every_rank(name, values=values)

    def _assign_tensor(self, name: str, values: Tensor | None = None) -> None:
        tensor = self.tensors[name]
        if values is None:
            values = (
                torch.empty(tensor.shape, dtype=tensor.dtype, device=tensor.device)
                if is_sharded(tensor)
                else tensor.data
            )
        if self._ranks.is_distributed:
            values = values.to(tensor.device, tensor.dtype).contiguous()
            self._ranks.broadcast_tensor(values)
        assign_tensor(tensor, values)
        if name in self._originals:
            assign_tensor(self._originals[name], values)

    def check_replicas(self) -> None:
        """Require equal parameters on all ranks. The first rank's are sent, with the token counts of all."""
        self._refresh_on_every_rank()
        first_samples, *other_samples = self._sample_on_every_rank()
        for rank, samples in zip(self._ranks.global_ranks[1:], other_samples, strict=True):
            for name in sorted(samples.keys() & first_samples.keys()):
                if not torch.allclose(samples[name], first_samples[name], equal_nan=True):
                    raise ModelMismatchError(
                        f"parameter {name} differs between ranks {self._ranks.global_ranks[0]} and {rank}; train "
                        "through DistributedDataParallel or fully_shard, and end with a synchronized step"
                    )

    def _sample_parameters(self) -> dict[str, Tensor]:
        return {
            name: tensor.data.flatten()[:: tensor.numel() // SAMPLE_LENGTH + 1].to("cpu", torch.float32, copy=True)
            for name, tensor in self.tensors.items()
            if isinstance(tensor, Parameter) and not is_sharded(tensor)
        }


def _unwrap_model(model: Module, saved_names: Container[str]) -> Module:
    if any(name.endswith("_fsdp_wrapped_module") for name, _ in model.named_modules()):
        raise ModelMismatchError("FullyShardedDataParallel is not supported; use torch.distributed.fsdp.fully_shard")
    if (checkpointed_model := get_child(model, CHECKPOINTED_CHILD)) is not None:
        return _unwrap_model(checkpointed_model, saved_names)
    names = model.state_dict().keys()
    for prefix in WRAPPER_PREFIXES:
        if names and all(name.startswith(prefix) and name not in saved_names for name in names):
            return _unwrap_model(model.get_submodule(prefix.removesuffix(".")), saved_names)
    return model
