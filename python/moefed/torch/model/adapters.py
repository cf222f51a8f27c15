"""The LoRA adapters of the peft package, whose training is sent as a change of the weights that they adapt.

Invariants:
- A weight is read as its value plus its adapters' products, in float32, so a half-precision weight rounds none away.
- An adapter adds nothing to the loaded model when a round's training begins. A load sets each B matrix to zero, and an
  adapter that brings a product of its own is refused.
- An adapter that a round has trained is active or merged at its submission, because its tokens count.
"""

import math
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module

from moefed.errors import ModelMismatchError
from moefed.torch.model.sharding import assign_tensor, gather_tensor, get_local_shard

PLAIN_LAYER_NAMES = ("Linear", "ParamWrapper", "_ConvNd")
"""The classes of `peft.tuners.lora.layer` that add B @ A to one weight. `ParamWrapper` exists since peft 0.17."""
RESIDUAL_INITIALIZATIONS = ("pissa", "olora", "corda")
"""The values of `init_lora_weights` that subtract the initial product from the weight."""
ORTHOGONAL_INITIALIZATIONS = ("orthogonal",)
"""The values of `init_lora_weights` whose non-zero factors have a product of zero, up to rounding."""
FLOAT32_PRODUCT_TOLERANCE = 2e-5
"""Relative to the product of unrelated factors with the same norms. It covers the error of a QR decomposition."""


@dataclass(frozen=True)
class Adapter:
    path: str
    layer: Any
    """A `peft.tuners.lora.LoraLayer`."""
    name: str

    def get_weight(self) -> Tensor:
        weight: Tensor = getattr(self.layer.get_base_layer(), getattr(self.layer, "parameter_name", "weight"))
        return weight

    def list_factors(self) -> list[Any]:
        """Return the modules that hold A and B."""
        return [self.layer.lora_A[self.name], self.layer.lora_B[self.name]]

    def get_b_matrix(self) -> Tensor:
        matrix: Tensor = self.layer.lora_B[self.name].weight
        return matrix

    @property
    def is_applied(self) -> bool:
        return self.name in _list_applied_names(self.layer)

    @property
    def is_in_model(self) -> bool:
        return self.is_applied or self.name in self.layer.merged_adapters

    def initialize_factors(self, seed: int) -> None:
        """Apply peft's default initialization, with values that are equal on all ranks."""
        a_matrix = self.layer.lora_A[self.name].weight
        generator, bound = torch.Generator().manual_seed(seed), math.prod(a_matrix.shape[1:]) ** -0.5
        values = torch.empty(a_matrix.shape, device="cpu").uniform_(-bound, bound, generator=generator)
        assign_tensor(a_matrix, values.to(a_matrix.device, a_matrix.dtype))
        get_local_shard(self.get_b_matrix()).zero_()

    def compute_product(self) -> Tensor:
        """peft reads the factors from their modules, so sharded ones are replaced for the call."""
        parameters = {module: module.weight for module in self.list_factors()}
        try:
            for module, parameter in parameters.items():
                module.weight = torch.nn.Parameter(gather_tensor(parameter), requires_grad=False)
            product: Tensor = self.layer.get_delta_weight(self.name)
            return product
        finally:
            for module, parameter in parameters.items():
                module.weight = parameter


class AdapterSet:
    """One rank's adapters. With sharded tensors, the methods that gather them are collective operations."""

    def __init__(self, model: Module) -> None:
        self._model = model
        self.adapters: list[Adapter] = []
        self._known_adapters: set[Adapter] = set()
        """Those of the last load or submission. Their products come from training, so a load may discard them."""
        self._start_flags: dict[Adapter, Tensor] = {}
        """Whether B was non-zero before the round's first step, on the device."""
        self._used_adapters: set[Adapter] = set()
        """Those that were applied at an optimizer's first step of this round, or at its submission."""
        self._initial_factors: dict[Adapter, list[Tensor]] = {}
        """Before the round's first step, of the adapters that were added in this round or are orthogonal."""

    def find_adapters(self, bound_ids: set[int]) -> None:
        """An adapter whose factors are in `bound_ids` is part of the cluster's model, and is left out."""
        self.adapters = []
        for path, layer in _list_peft_modules(self._model, "peft.tuners.tuners_utils", "BaseTunerLayer"):
            adapters = _list_plain_adapters(path, layer)
            self.adapters += (adapter for adapter in adapters if id(adapter.get_b_matrix()) not in bound_ids)
            other_names = _list_applied_names(layer) - {adapter.name for adapter in adapters}
            for name, parameter in layer.named_parameters():
                is_own = not name.startswith("base_layer.") and not other_names.isdisjoint(name.split("."))
                if is_own and id(parameter) not in bound_ids:
                    raise ModelMismatchError(
                        f"the adapter of {path} is not peft's plain LoRA on a linear or convolutional weight; add it "
                        "inside the round and merge it before the submission"
                    )

    def reset_adapters(self) -> None:
        """Make the model compute with its weights alone, before they are loaded."""
        trained_adapters = self._known_adapters | self._used_adapters
        for adapter in self.adapters:
            is_new = adapter not in trained_adapters and self._start_flags.get(adapter, True)
            if is_new and adapter.is_applied and gather_tensor(adapter.get_b_matrix()).any():
                raise ModelMismatchError(_describe_nonzero_start(adapter))
        for adapter in self.adapters:
            has_started_at_zero = not self._start_flags.get(adapter, True)
            if adapter.is_in_model or has_started_at_zero or adapter in self._used_adapters:
                adapter.get_b_matrix().data.zero_()
        self._known_adapters, self._used_adapters = set(self.adapters), set()
        self._start_flags, self._initial_factors = {}, {}

    def record_start(self) -> None:
        """Call it before an optimizer's first step of a round. It does not synchronize with the device."""
        for adapter in list_adapters(self._model):
            self._used_adapters.update([adapter] if adapter.is_applied else [])
            if adapter not in self._start_flags:
                self._start_flags[adapter] = get_local_shard(adapter.get_b_matrix()).any()
                if adapter not in self._known_adapters or self._has_initialization(adapter, ORTHOGONAL_INITIALIZATIONS):
                    self._initial_factors[adapter] = [it.weight.data.clone() for it in adapter.list_factors()]

    def restore_new_adapters(self) -> None:
        """Undo the training of the adapters that did not exist at the last load."""
        for adapter, initial_factors in self._initial_factors.items():
            if adapter in self.adapters:
                for factor, values in zip(adapter.list_factors(), initial_factors, strict=True):
                    get_local_shard(factor.weight).copy_(get_local_shard(values))
        # Manual updates, and those of a parameter group that was added later, follow no `record_start`.
        recorded_adapters = self._known_adapters.union(self._start_flags)
        adapters = [it for it in self.adapters if it.is_applied and it not in recorded_adapters]
        factors = [factor for adapter in adapters for factor in adapter.list_factors()]
        finite_flags = [gather_tensor(it.weight).isfinite().all() for it in factors]
        if not all(finite_flags):
            for seed, adapter in enumerate(adapters):
                adapter.initialize_factors(seed)

    def check_start(self) -> None:
        """Check the last two invariants."""
        self._known_adapters = set(self.adapters)
        self._used_adapters.update(adapter for adapter in self.adapters if adapter.is_applied)
        for adapter in self.adapters:
            if adapter.is_in_model or adapter not in self._start_flags:
                continue
            if gather_tensor(adapter.get_b_matrix()).any() and not self._start_flags[adapter]:
                raise ModelMismatchError(
                    f"adapter {adapter.name!r} of {adapter.path} was trained in this round but is inactive, so its "
                    "tokens would count without its delta; nothing was sent. Activate every trained adapter, as with "
                    "model.base_model.set_adapter([...]), or merge it, and submit again"
                )
        started_adapters = [it for it in self.adapters if it in self._used_adapters and it in self._start_flags]
        # Every rank gathers the same factors, whatever its own flags are.
        has_zero_start = {
            it: _has_zero_product(self._initial_factors[it])
            for it in started_adapters
            if it in self._initial_factors and self._has_initialization(it, ORTHOGONAL_INITIALIZATIONS)
        }
        for adapter in (it for it in started_adapters if self._start_flags[it]):
            if not (has_zero_start.get(adapter) or self._has_initialization(adapter, RESIDUAL_INITIALIZATIONS)):
                raise ModelMismatchError(_describe_nonzero_start(adapter))

    def has_nonzero_product(self) -> bool:
        """Return whether an adapter changes the function that the model's weights compute."""
        adapters = [it for it in self.adapters if it.is_applied and gather_tensor(it.get_b_matrix()).any()]
        return not all(
            self._has_initialization(it, ORTHOGONAL_INITIALIZATIONS)
            and _has_zero_product(factor.weight for factor in it.list_factors())
            for it in adapters
        )

    def _has_initialization(self, adapter: Adapter, prefixes: tuple[str, ...]) -> bool:
        configs = (getattr(module, "peft_config", {}).get(adapter.name) for module in self._model.modules())
        config = next(filter(None, configs), None)
        return config is not None and str(config.init_lora_weights).lower().startswith(prefixes)


def list_adapters(model: Module) -> list[Adapter]:
    layers = _list_peft_modules(model, "peft.tuners.lora.layer", "LoraLayer")
    return [adapter for path, layer in layers for adapter in _list_plain_adapters(path, layer)]


def has_disabled_adapters(model: Module) -> bool:
    """Return whether `model` has adapters, and runs without all of them, as within peft's `disable_adapter`."""
    layers = _list_peft_modules(model, "peft.tuners.tuners_utils", "BaseTunerLayer")
    return bool(layers) and all(layer.disable_adapters for _, layer in layers)


def list_saved_modules(model: Module) -> list[tuple[str, Any]]:
    """Return the wrappers of `modules_to_save`, each of which trains a copy of its `original_module`."""
    return _list_peft_modules(model, "peft.utils.other", "ModulesToSaveWrapper")


def _list_peft_modules(model: Module, module_name: str, class_name: str) -> list[tuple[str, Any]]:
    if (peft_module := sys.modules.get(module_name)) is None:
        return []
    return [(path, it) for path, it in model.named_modules() if isinstance(it, getattr(peft_module, class_name))]


def _list_applied_names(layer: Any) -> set[str]:
    """Return the adapters that a forward pass adds to the layer's weight."""
    return set() if layer.disable_adapters else set(layer.active_adapters) - set(layer.merged_adapters)


def _list_plain_adapters(path: str, layer: Any) -> list[Adapter]:
    """Return the adapters that add only B @ A to a weight, unlike DoRA, other variants and those with a bias."""
    classes = vars(sys.modules["peft.tuners.lora.layer"])
    if not isinstance(layer, tuple(classes[name] for name in PLAIN_LAYER_NAMES if name in classes)):
        return []
    lora: Any = layer
    return [
        Adapter(path, lora, name) for name in lora.lora_A if not (name in lora.lora_variant or lora.lora_bias[name])
    ]


def _has_zero_product(factors: Iterable[Tensor]) -> bool:
    """Return whether the product of `factors`, which are A and B, is within their rounding error of zero."""
    a_matrix, b_matrix = matrices = [gather_tensor(it).cpu().double().flatten(1) for it in factors]
    if len(a_matrix) != b_matrix.shape[1]:
        return not b_matrix.any()
    # peft rounds the initial factors to the weight's dtype, and may then widen them.
    dtypes = (dtype for dtype in (torch.bfloat16, torch.float16) if all(it.to(dtype).eq(it).all() for it in matrices))
    tolerance = next((2 * torch.finfo(dtype).eps for dtype in dtypes), FLOAT32_PRODUCT_TOLERANCE)
    a_gram, b_gram = a_matrix @ a_matrix.T, b_matrix.T @ b_matrix
    squared_norm, unrelated_squared_norm = (a_gram * b_gram).sum(), a_gram.trace() * b_gram.trace() / len(a_gram)
    return bool(squared_norm <= tolerance**2 * unrelated_squared_norm < math.inf)


def _describe_nonzero_start(adapter: Adapter) -> str:
    return (
        f"adapter {adapter.name!r} of {adapter.path} does not start at zero, so the model would not be the round's "
        "version. Use the default init_lora_weights, and load no adapter checkpoint. Merge a pretrained adapter into "
        "the cluster's model; add a PiSSA, OLoRA or CorDA adapter in each round, with create_writer"
    )
