"""Routes a site's training to the experts that are reserved for it, and trains the routers to choose them.

A router's logits are the output of the first matrix product with its weight during a call of its module. They are
replaced there, because most routers choose their experts before they return.
"""

from collections.abc import Collection
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.overrides import TorchFunctionMode

from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch import _compat
from moefed.torch.loop.loss_scale import LossScale
from moefed.torch.model.binding import Location, ModelBinding
from moefed.torch.observe.hooks import HookSet

PRODUCTS = (torch.nn.functional.linear, torch.matmul, torch.mm, torch.einsum, Tensor.matmul, Tensor.mm)
SUMS = (torch.add, Tensor.add, Tensor.add_)
EXCLUDED_LOGIT_OFFSET = -1e4
"""Finite in float16, so that a balance loss or an entropy term stays finite."""


def _waits_for_all_gradients(module: Module | None) -> bool:
    return isinstance(module, DistributedDataParallel) and (module.static_graph or not module.find_unused_parameters)


class _AddRouterLoss(torch.autograd.Function):
    """The identity, whose backward pass adds the gradient of `weight` times the mean cross-entropy with `target`."""

    @staticmethod
    def forward(context: Any, logits: Tensor, target: Tensor, weight: Tensor, scale: Tensor) -> Tensor:
        error = (logits.float().softmax(-1) - target) * (weight * len(target) / max(1, logits.numel()))
        context.save_for_backward(error, scale)
        return logits.clone()

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None, None, None]:
        error, scale = context.saved_tensors
        # `scale` is written after the forward pass, into which a compiler could move `error * scale`.
        unscaled_gradient = gradient.to(torch.promote_types(gradient.dtype, error.dtype)) / scale
        return ((unscaled_gradient + error) * scale).to(gradient.dtype), None, None, None


class _ReservedRouter(TorchFunctionMode):
    def __init__(self, location: Location, experts: range, loss_factors: tuple[Tensor, Tensor]) -> None:
        self.location, self.experts, self._loss_factors = location, experts, loss_factors
        shape = tuple(location.get_tensor().shape)
        self._shapes = shape, shape[::-1]
        self.target: Tensor | None = None
        self.bypassed_modules: list[Module] = []
        """The other experts' modules, with their adapters."""
        self.needs_all_gradients = False
        """Whether DDP waits for their gradients. It stays set, because checkpointing repeats a call outside of DDP."""
        self.has_run = torch.zeros(1, dtype=torch.bool, device="cpu")
        self.was_rerouted, self.has_routed_freely = self.has_run.clone(), self.has_run.clone()
        """Since the start of the round."""
        self._is_entered = self._is_pending = self._is_adapted = False
        self.adapter_layer: Module | None = None
        """The LoRA layer around the router's module. Its output, which includes the adapters', is the logits."""

    def begin_adapted_call(self, module: Module, *_: Any) -> None:
        self._is_adapted = module is self.adapter_layer and (module.training or torch.is_grad_enabled())

    def end_adapted_call(self, module: Module, arguments: Any, output: Tensor | None) -> Tensor | None:
        is_adapted, self._is_adapted = self._is_adapted, False
        if not is_adapted or self.target is None or output is None:
            return None
        return self._reroute_logits(output, output.detach(), self.target)

    def begin_call(self, module: Module, *_: Any) -> None:
        if self.target is None or module is not self.location.module or self._is_adapted:
            return
        if module.training or torch.is_grad_enabled():
            self._is_entered = self._is_pending = True
            _compat.push_function_mode(self)
        elif not _compat.is_exporting():
            self.has_routed_freely.fill_(True)

    def end_call(self, *_: Any) -> None:
        if self._is_entered:
            self._is_entered = self._is_pending = False
            _compat.pop_function_mode()

    def _has_scores(self, operand: Any) -> bool:
        """A sum with the router's own state, as in the update of its bias, must not change."""
        if not isinstance(operand, Tensor) or isinstance(operand, torch.nn.Parameter):
            return False
        is_buffer = any(operand is buffer for buffer in self.location.module.buffers())
        return not is_buffer and (operand.requires_grad or operand.numel() > len(self.experts))

    def _lower_excluded_biases(self, bias: Any) -> Any:
        """A balancing bias is added to scores between 0 and 1, so it could select an expert whatever its logit is."""
        shapes = (len(self.experts),), (1, len(self.experts))
        if self.target is None or not isinstance(bias, Tensor) or bias.requires_grad or tuple(bias.shape) not in shapes:
            return bias
        return torch.where(self.target.to(bias.device, non_blocking=True) > 0, bias, bias.min() - 1)

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if function in SUMS and len(arguments) == 2 and not self._is_pending and self._has_scores(arguments[0]):
            arguments = [arguments[0], self._lower_excluded_biases(arguments[1])]
        output = function(*arguments, **(keywords or {}))
        if not (self._is_pending and self.target is not None and function in PRODUCTS):
            return output
        indexes = [
            index for index, it in enumerate(arguments) if isinstance(it, Tensor) and tuple(it.shape) in self._shapes
        ]
        if not indexes or output.shape[-1] != len(self.experts):
            return output
        self._is_pending = False
        constants = (it.detach() if isinstance(it, Tensor) else it for it in arguments[indexes[-1] :])
        constant_output = function(*arguments[: indexes[-1]], *constants, **(keywords or {}))
        return self._reroute_logits(output, constant_output, self.target)

    def _reroute_logits(self, output: Tensor, constant_output: Tensor, target: Tensor) -> Tensor:
        """`constant_output` equals `output`, but gives the router's parameters no gradient."""
        target = target.to(output.device, non_blocking=True)
        self.has_run.fill_(True)
        self.was_rerouted.fill_(True)
        # The other experts' rows are not sent, so whatever the loss achieved by lowering them would be lost.
        output = torch.where(target > 0, output, constant_output)
        logits: Tensor = _AddRouterLoss.apply(output, target, *self._loss_factors)
        self.needs_all_gradients = self.needs_all_gradients or _waits_for_all_gradients(_compat.get_running_ddp())
        for module in self.bypassed_modules if self.needs_all_gradients else ():
            for parameter in module.parameters():
                if parameter.requires_grad:
                    logits = logits + parameter.flatten()[:0].sum().to(logits)
        return logits + (EXCLUDED_LOGIT_OFFSET * (target == 0)).to(logits.dtype)


class ReservedRouting:
    """A model without reserved experts gets no hooks. A pass in evaluation mode without gradients routes freely."""

    def __init__(self, model: Module, binding: ModelBinding, hooks: HookSet) -> None:
        self._needs_all_gradients = any(map(_waits_for_all_gradients, model.modules()))
        self._binding, self._hooks = binding, hooks
        self._routers: dict[str, _ReservedRouter] = {}
        self._loss_weight, self._loss_scale = torch.ones((), device="cpu"), LossScale()
        self._has_explicit_weight = False
        hooks.observe_wrappers(self._replace_module)

    def set_loss_weight(self, weight: float) -> None:
        """`weight` includes the factor of a gradient scaler."""
        self._has_explicit_weight = True
        self._loss_scale.stop_observing()
        self._loss_weight.fill_(weight)

    def set_experts(self, reserved_experts: Collection[int]) -> None:
        self._loss_scale.stop_observing()
        if reserved_experts and not self._has_explicit_weight:
            self._loss_scale.start_observing()
        modules = self._binding.model.modules() if reserved_experts else ()
        wrappers = {layer: it for it in modules if (layer := _compat.get_child(it, "base_layer")) is not None}
        for part in self._binding.layout.gate.parts:
            if part.role != "router" or len(part.shape) != 2 or part.name not in self._binding.locations:
                continue
            experts = range(part.first_expert or 0, (part.first_expert or 0) + part.shape[0])
            is_reserved = [expert in reserved_experts for expert in experts]
            if any(is_reserved) and part.name not in self._routers:
                loss_factors = self._loss_weight, self._loss_scale.factor
                router = _ReservedRouter(self._binding.locations[part.name], experts, loss_factors)
                self._hooks.enclose_calls(router.location.module, router.begin_call, router.end_call)
                self._routers[part.name], router.needs_all_gradients = router, self._needs_all_gradients
            if part.name in self._routers:
                target = torch.tensor(is_reserved, device="cpu") / sum(is_reserved) if any(is_reserved) else None
                self._routers[part.name].target = target
                self._routers[part.name].bypassed_modules = [
                    wrappers.get(location.module, location.module)
                    for expert in experts
                    if expert not in reserved_experts
                    for location in self._binding.list_expert_locations(expert)
                    if location.row is None
                ]
                self._routers[part.name].was_rerouted.zero_()
                self._routers[part.name].has_routed_freely.zero_()
                if (module := self._routers[part.name].location.module) in wrappers:
                    self._hook_adapter_layer(module, wrappers[module])

    def _replace_module(self, module: Module, replacement: Module) -> None:
        for router in self._routers.values():
            router.bypassed_modules = [replacement if it is module else it for it in router.bypassed_modules]
        self._hook_adapter_layer(module, replacement)

    def _hook_adapter_layer(self, base_layer: Module, wrapper: Module) -> None:
        for router in self._routers.values() if isinstance(base_layer, torch.nn.Linear) else ():
            if router.location.module is base_layer and wrapper is not router.adapter_layer:
                router.adapter_layer = wrapper
                self._hooks.enclose_calls(wrapper, router.begin_adapted_call, router.end_adapted_call)

    def check_evaluation(self) -> None:
        if any(router.was_rerouted and not router.has_routed_freely for router in self._routers.values()):
            raise InvalidInputError(
                "every pass of this round was routed to the site's reserved experts, so its scores are not the "
                "version's; evaluate with both model.eval() and torch.no_grad()"
            )

    def check_routers(self) -> None:
        """Call it after training."""
        for name, router in self._routers.items():
            if router.target is not None and not router.has_run:
                raise ModelMismatchError(
                    f"cannot route to this site's reserved experts: no call of the module that holds {name} computed "
                    "logits from it with linear, matmul, mm or einsum"
                )
