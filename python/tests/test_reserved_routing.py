"""Reservations with a balancing bias, with an adapter, and under DDP."""

import peft
import pytest
import torch
from torch import nn

from moefed.rounds import ExpertMask, RoutingInstructions
from moefed.torch.loop.reservations import ReservedRouting
from moefed.torch.model.binding import ModelBinding
from moefed.torch.observe.hooks import HookSet
from observed_models import create_layout
from plain_model import EXPERT_COUNT, WIDTH


class BiasedRouter(nn.Linear):
    def forward(self, tokens):
        scores = super().forward(tokens).sigmoid()
        indexes = (scores + self.balancing_bias).topk(2).indices
        return scores.gather(1, indexes), indexes


class SparseModel(nn.Module):
    def __init__(self, balancing_bias):
        super().__init__()
        self.gate = BiasedRouter(WIDTH, EXPERT_COUNT)
        self.gate.balancing_bias = balancing_bias
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(EXPERT_COUNT))

    def forward(self, tokens):
        weights, indexes = self.gate(tokens)
        return sum(self.experts[it](tokens).sum() * weights[indexes == it].sum() for it in indexes.unique())


def test_balancing_bias_selects_no_other_expert_in_training():
    model, tokens = SparseModel(torch.tensor([2.0, 2, -1, 0, 0, 0])), torch.randn(32, WIDTH)
    ReservedRouting(model, ModelBinding(model, create_layout(model)), HookSet()).set_experts({2, 3})
    assert model.gate(tokens)[1].unique().tolist() == [2, 3]
    with torch.no_grad():
        assert model.eval().gate(tokens)[1].unique().tolist() == [0, 1]


@pytest.mark.parametrize("is_wrapped_in_round", [False, True])
@pytest.mark.parametrize("has_adapters", [False, True])
def test_bypassed_experts_have_zero_gradients_under_ddp(monkeypatch, has_adapters, is_wrapped_in_round):
    def reserve_experts(outer_model):
        ReservedRouting(outer_model, ModelBinding(model, layout), HookSet()).set_experts({2, 3})

    layout = create_layout(model := SparseModel(torch.zeros(EXPERT_COUNT)))
    if is_wrapped_in_round:
        reserve_experts(model)
    if has_adapters:
        peft.inject_adapter_in_model(peft.LoraConfig(r=2, target_modules=r"experts\.\d"), model)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    try:
        wrapper = nn.parallel.DistributedDataParallel(model)
        if not is_wrapped_in_round:
            reserve_experts(wrapper)
        for _ in range(2):
            wrapper(torch.randn(32, WIDTH)).backward()
    finally:
        torch.distributed.destroy_process_group()
    weights = [(it.lora_B["default"] if has_adapters else it).weight for it in model.experts]
    assert [index for index, it in enumerate(weights) if it.grad.any()] == [2, 3]


@pytest.mark.parametrize("is_added_in_round", [False, True])
def test_router_loss_trains_the_reserved_rows_of_an_adapter(is_added_in_round):
    model = SparseModel(None)
    model.gate = nn.Linear(WIDTH, EXPERT_COUNT)
    layout, config = create_layout(model), peft.LoraConfig(r=2, target_modules=["gate"])
    outer_model = model if is_added_in_round else peft.get_peft_model(model, config)
    (routing := ReservedRouting(outer_model, ModelBinding(outer_model, layout), HookSet())).set_experts({2, 3})
    if is_added_in_round:
        peft.get_peft_model(model, config)
    logits = model.gate(torch.randn(32, WIDTH))
    (0 * logits.sum()).backward()
    routing.check_routers()
    assert logits.topk(2).indices.unique().tolist() == [2, 3]
    assert model.gate.lora_B["default"].weight.grad.any(1).nonzero().flatten().tolist() == [2, 3]


def test_reservation_does_not_change_the_update_of_a_balancing_bias():
    class UpdatingRouter(BiasedRouter):
        def forward(self, tokens):
            output = super().forward(tokens)
            self.balancing_bias += torch.ones(EXPERT_COUNT)
            return output

    model = SparseModel(torch.zeros(EXPERT_COUNT))
    model.gate.__class__ = UpdatingRouter
    ReservedRouting(model, ModelBinding(model, create_layout(model)), HookSet()).set_experts({2, 3})
    model.gate(torch.randn(32, WIDTH))
    assert model.gate.balancing_bias.tolist() == [1] * EXPERT_COUNT


@pytest.mark.parametrize("variant", ["eager", "compiled", "explicit_weight"])
def test_router_loss_follows_a_gradient_scaler(variant):
    model, tokens, gradients = SparseModel(None), torch.randn(32, WIDTH), []
    model.gate = nn.Linear(WIDTH, EXPERT_COUNT)
    (routing := ReservedRouting(model, ModelBinding(model, create_layout(model)), HookSet())).set_experts({2, 3})
    optimizer, router = torch.optim.SGD(model.gate.parameters()), nn.Sequential(model.gate)
    router = torch.compile(router, backend="aot_eager") if variant == "compiled" else router
    for is_enabled in False, True, False:
        scaler = torch.amp.GradScaler("cpu", enabled=is_enabled)
        if variant == "explicit_weight":
            routing.set_loss_weight(scaler.get_scale())
        optimizer.zero_grad()
        loss = router(tokens)[:, 2].mean()
        (scaler.scale(loss) if is_enabled else loss).backward()
        scaler.unscale_(optimizer)
        scaler.update()
        gradients.append(model.gate.weight.grad)
    torch.testing.assert_close(gradients[1:], [gradients[0]] * 2)


def mask_experts(model, outer_model, training_mask, evaluation_mask):
    routing = ReservedRouting(outer_model, ModelBinding(model, create_layout(model)), HookSet())
    routing.set_experts((), RoutingInstructions(training_mask, evaluation_mask))


def test_training_and_evaluation_have_their_own_masks_despite_a_balancing_bias():
    model, tokens = SparseModel(torch.tensor([4.0, 4, 2, 2, 0, 0])), torch.randn(32, WIDTH)
    mask_experts(model, model, ExpertMask(frozenset(range(4))), ExpertMask(frozenset(range(2))))
    assert model.gate(tokens)[1].unique().tolist() == [4, 5]
    with torch.no_grad():
        assert model.eval().gate(tokens[:1])[1].unique().tolist() == [2, 3]


@pytest.mark.parametrize(
    "mask",
    [
        ExpertMask(frozenset({0, 1})),
        ExpertMask(frozenset({0, 1}), averaged_experts=frozenset({0, 1})),
        ExpertMask(frozenset(range(4)), mirrored_experts=frozenset({4, 5})),
    ],
)
def test_masked_router_compiles_as_one_graph(mask):
    model, tokens = SparseModel(None), torch.randn(32, WIDTH)
    model.gate = nn.Linear(WIDTH, EXPERT_COUNT, bias=False)
    unmasked_logits = model.gate(tokens)
    mask_experts(model, model, mask, mask)
    logits = torch.compile(nn.Sequential(model.gate), backend="aot_eager", fullgraph=True)(tokens)
    torch.testing.assert_close(logits, model.gate(tokens))
    assert not logits.allclose(unmasked_logits)


def test_masked_experts_do_not_stall_ddp(monkeypatch):
    model, mask = SparseModel(torch.zeros(EXPERT_COUNT)), ExpertMask(frozenset(range(4)))
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    try:
        mask_experts(model, wrapper := nn.parallel.DistributedDataParallel(model), mask, mask)
        for _ in range(2):
            wrapper(torch.randn(32, WIDTH)).backward()
    finally:
        torch.distributed.destroy_process_group()
    assert [index for index, expert in enumerate(model.experts) if expert.weight.grad.any()] == [4, 5]
