"""Routes a site's training to the experts that are reserved for it, and masks the experts that its export lacks.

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

from moefed._state_files import LOGGER
from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.rounds import NO_INSTRUCTIONS, ExpertMask, RoutingInstructions
from moefed.torch import _compat
from moefed.torch.loop.loss_scale import LossScale
from moefed.torch.model.binding import Location, ModelBinding
from moefed.torch.observe.hooks import HookSet

PRODUCTS = (torch.nn.functional.linear, torch.matmul, torch.mm, torch.einsum, Tensor.matmul, Tensor.mm)
SUMS = (torch.add, Tensor.add, Tensor.add_)
MASKED_LOGIT = -1e4
"""An export's bias has this value. It is finite in float16, so that a balance loss or an entropy term stays finite."""
MIRROR_STEP = 1e-7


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


def _mark_experts(selection: Collection[int], experts: range) -> Tensor:
    return torch.tensor([expert in selection for expert in experts], device="cpu")


class _Mask:
    """Changes a router's logits as `moefed model export` changes its weights: see crates/protocol/src/routers.rs."""

    def __init__(self, mask: ExpertMask, experts: range) -> None:
        self.is_masked = is_masked = _mark_experts(mask.masked_experts, experts)
        self._is_averaged = not mask.averaged_experts.isdisjoint(experts)
        self._is_mirrored = not mask.mirrored_experts.isdisjoint(experts)
        if self._is_mirrored:
            masked_rows, kept_rows = is_masked.nonzero()[:, 0], (~is_masked).nonzero()[:, 0]
            mirror_rows, other_rows = masked_rows[: len(kept_rows)], masked_rows[len(kept_rows) :]
            self._sources, self._factors = is_masked.logical_not().long(), is_masked.logical_not().float()
            self._sources[kept_rows], self._sources[mirror_rows] = kept_rows, kept_rows
            self._sources[other_rows], self._factors[mirror_rows] = kept_rows[0], -1
            self._factors[other_rows] = MIRROR_STEP * torch.arange(1, len(other_rows) + 1, device="cpu").float()

    def convert_logits(self, logits: Tensor) -> Tensor:
        is_masked = self.is_masked.to(logits.device, non_blocking=True)
        if self._is_mirrored:
            # An export chooses the copy for a negative logit. Here the pair swaps, so the original is trained.
            sources, factors = (
                tensor.to(logits.device, non_blocking=True) for tensor in (self._sources, self._factors)
            )
            selected = logits[..., sources]
            return (torch.where(factors.abs() == 1, selected.abs(), selected) * factors).to(logits.dtype)
        if self._is_averaged:
            mean = (logits.float() * (~is_masked / (~is_masked).sum())).sum(-1, keepdim=True)
            return torch.where(is_masked, mean.to(logits.dtype), logits)
        return logits.masked_fill(is_masked, MASKED_LOGIT)

    def convert_training_logits(self, logits: Tensor) -> Tensor:
        """With a target, the other logits stay, so that the router's loss can raise the site's own above them."""
        return self.convert_logits(logits) if self._is_mirrored else logits


class _ReservedRouter(TorchFunctionMode):
    def __init__(self, location: Location, experts: range, loss_factors: tuple[Tensor, Tensor]) -> None:
        self.location, self.experts, self._loss_factors = location, experts, loss_factors
        self.caller = location.module
        """The module whose call computes the logits and adds any balancing bias."""
        shape = tuple(location.get_tensor().shape)
        self._shapes = shape, shape[::-1]
        self.target: Tensor | None = None
        """The distribution to which training is confined, and which the router's loss teaches."""
        self.training_mask: _Mask | None = None
        self.evaluation_mask: _Mask | None = None
        self._active_mask: _Mask | None = None
        self._active_target: Tensor | None = None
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

    def _select_rule(self, module: Module) -> bool:
        """Return whether the logits of this call change."""
        is_training = module.training or torch.is_grad_enabled()
        self._active_target = self.target if is_training else None
        self._active_mask = self.training_mask if is_training else self.evaluation_mask
        if self.target is not None and not is_training and not _compat.is_exporting():
            self.has_routed_freely.fill_(True)
        return self._active_target is not None or self._active_mask is not None

    def begin_adapted_call(self, module: Module, *_: Any) -> None:
        self._is_adapted = module is self.adapter_layer and self._select_rule(module)

    def end_adapted_call(self, module: Module, arguments: Any, output: Tensor | None) -> Tensor | None:
        is_adapted, self._is_adapted = self._is_adapted, False
        return self._reroute_logits(output, output.detach()) if is_adapted and output is not None else None

    def begin_call(self, module: Module, *_: Any) -> None:
        if module is self.caller and not self._is_adapted and self._select_rule(module):
            self._is_entered = self._is_pending = True
            _compat.push_function_mode(self)

    def end_call(self, *_: Any) -> None:
        if self._is_entered:
            self._is_entered = self._is_pending = False
            _compat.pop_function_mode()

    def _has_scores(self, operand: Any) -> bool:
        """A sum with the router's own state, as in the update of its bias, must not change."""
        if not isinstance(operand, Tensor) or isinstance(operand, torch.nn.Parameter):
            return False
        is_buffer = any(operand is buffer for buffer in self.location.module.buffers())
        is_update = self.location.module.training and operand.numel() <= len(self.experts)
        return not is_buffer and (operand.requires_grad or not is_update)

    def _lower_excluded_biases(self, bias: Any) -> Any:
        """A balancing bias is added to scores between 0 and 1, so it could select an expert whatever its logit is."""
        shapes = (len(self.experts),), (1, len(self.experts))
        is_excluded = None if self._active_mask is None else self._active_mask.is_masked
        is_excluded = is_excluded if self._active_target is None else self._active_target == 0
        if is_excluded is None or not isinstance(bias, Tensor) or bias.requires_grad or tuple(bias.shape) not in shapes:
            return bias
        return torch.where(is_excluded.to(bias.device, non_blocking=True), bias.min() - 1, bias)

    def __torch_function__(self, function: Any, types: Any, arguments: Any = (), keywords: Any = None) -> Any:
        if function in SUMS and len(arguments) == 2 and not self._is_pending and self._has_scores(arguments[0]):
            arguments = [arguments[0], self._lower_excluded_biases(arguments[1])]
        output = function(*arguments, **(keywords or {}))
        if not (self._is_pending and not self._is_adapted and function in PRODUCTS):
            return output
        indexes = [
            index for index, it in enumerate(arguments) if isinstance(it, Tensor) and tuple(it.shape) in self._shapes
        ]
        if not indexes or output.shape[-1] != len(self.experts):
            return output
        self._is_pending = False
        if self._active_target is None:
            return self._reroute_logits(output, output)
        constants = (it.detach() if isinstance(it, Tensor) else it for it in arguments[indexes[-1] :])
        return self._reroute_logits(output, function(*arguments[: indexes[-1]], *constants, **(keywords or {})))

    def _reroute_logits(self, logits: Tensor, constant_logits: Tensor) -> Tensor:
        """`constant_logits` equals `logits`, but gives the router's parameters no gradient."""
        if not _compat.is_exporting():
            self.has_run.fill_(True)
        if self._active_target is not None:
            target = self._active_target.to(logits.device, non_blocking=True)
            self.was_rerouted.fill_(True)
            if self._active_mask is not None:
                logits, constant_logits = map(self._active_mask.convert_training_logits, (logits, constant_logits))
            # The other experts' rows are not sent, so whatever the loss achieved by lowering them would be lost.
            logits = _AddRouterLoss.apply(torch.where(target > 0, logits, constant_logits), target, *self._loss_factors)
            logits = logits + (MASKED_LOGIT * (target == 0)).to(logits.dtype)
        elif self._active_mask is not None:
            logits = self._active_mask.convert_logits(logits)
        self.needs_all_gradients = self.needs_all_gradients or _waits_for_all_gradients(_compat.get_running_ddp())
        for module in self.bypassed_modules if self.needs_all_gradients else ():
            for parameter in module.parameters():
                if parameter.requires_grad:
                    logits = logits + parameter.flatten()[:0].sum().to(logits)
        return logits


class ReservedRouting:
    """A model without reserved experts gets no hooks. An evaluation is a pass in evaluation mode without gradients."""

    def __init__(self, model: Module, binding: ModelBinding, hooks: HookSet) -> None:
        self._needs_all_gradients = any(map(_waits_for_all_gradients, model.modules()))
        self._binding, self._hooks = binding, hooks
        self._routers: dict[str, _ReservedRouter] = {}
        self._loss_weight, self._loss_scale = torch.ones((), device="cpu"), LossScale()
        self._has_explicit_weight = self._is_automatic = False
        hooks.observe_wrappers(self._replace_module)

    def set_loss_weight(self, weight: float) -> None:
        """`weight` includes the factor of a gradient scaler."""
        self._has_explicit_weight = True
        self._loss_scale.stop_observing()
        self._loss_weight.fill_(weight)

    def set_experts(
        self, reserved_experts: Collection[int], instructions: RoutingInstructions = NO_INSTRUCTIONS
    ) -> None:
        masks, self._is_automatic = instructions[:2], instructions.is_automatic
        masked_experts = instructions.training_mask.masked_experts | instructions.evaluation_mask.masked_experts
        modules = self._binding.model.modules() if reserved_experts or masked_experts else ()
        wrappers = {layer: it for it in modules if (layer := _compat.get_child(it, "base_layer")) is not None}
        for part in self._binding.layout.gate.parts:
            if part.role != "router" or len(part.shape) != 2 or part.name not in self._binding.locations:
                continue
            experts = range(part.first_expert or 0, (part.first_expert or 0) + part.shape[0])
            is_reserved = _mark_experts(reserved_experts, experts)
            if (is_reserved.any() or not masked_experts.isdisjoint(experts)) and part.name not in self._routers:
                loss_factors = self._loss_weight, self._loss_scale.factor
                added = _ReservedRouter(self._binding.locations[part.name], experts, loss_factors)
                if part.name.endswith(".router.gate.weight") and added.caller not in wrappers:
                    parents = (
                        other for other in self._binding.model.modules() if added.location.module in other.children()
                    )
                    added.caller = next(parents, added.caller)
                self._hooks.enclose_calls(added.caller, added.begin_call, added.end_call)
                self._routers[part.name], added.needs_all_gradients = added, self._needs_all_gradients
            if (router := self._routers.get(part.name)) is None:
                continue
            router.training_mask, router.evaluation_mask = (
                None if mask.masked_experts.isdisjoint(experts) else _Mask(mask, experts) for mask in masks
            )
            is_masked = _mark_experts(instructions.training_mask.masked_experts, experts)
            # The loss takes a part of each private gradient's norm. After an operator's reservation, the rows must win.
            has_loss = is_reserved.any() and not (self._is_automatic and (is_reserved | is_masked).all())
            router.target = is_reserved / is_reserved.sum() if has_loss else None
            router.bypassed_modules = [
                wrappers.get(location.module, location.module)
                for expert, is_bypassed in zip(experts, ~is_reserved if has_loss else is_masked, strict=True)
                if is_bypassed
                for location in self._binding.list_expert_locations(expert)
                if location.row is None
            ]
            router.was_rerouted.zero_()
            router.has_routed_freely.zero_()
            if (module := router.location.module) in wrappers:
                self._hook_adapter_layer(module, wrappers[module])
        self._loss_scale.stop_observing()
        if not self._has_explicit_weight and any(router.target is not None for router in self._routers.values()):
            self._loss_scale.start_observing()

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
            if router.has_run or (router.target is None and router.training_mask is None):
                continue
            cause = f"no call of the module that holds {name} computed logits from it with linear, matmul, mm or einsum"
            if router.target is not None and not self._is_automatic:
                raise ModelMismatchError(f"cannot route to this site's reserved experts: {cause}")
            LOGGER.warning("cannot mask the reserved experts, so this site's model differs from its export: %s", cause)
