"""A patient's gradient equals autograd's, and exists only for the experts that the patient used and the step sends."""

from contextlib import ExitStack
from functools import partial

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

import moefed
from moefed.torch.loop.private.gradient_space import GradientSpace
from moefed.torch.loop.private.measurements import GradientMeasurement
from moefed.torch.loop.private.worker import encode_function
from moefed.torch.loop.private.worker_model import ModelSettings, WorkerModel
from plain_model import WIDTH
from private_sites import ClinicModel

DEVICES = ["cpu", "cuda"][: 1 + torch.cuda.is_available()]
SENT_EXPERTS = frozenset({0, 1, 2, 5, 7, 9, 10, 12})


class ShapeRecorder(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.shapes = []
        """Of the tensors that the operations allocate."""

    def __torch_dispatch__(self, function, types, arguments=(), keywords=None):
        result = function(*arguments, **(keywords or {}))
        if isinstance(result, torch.Tensor) and not function.is_view:
            self.shapes.append(sorted(result.shape))
        return result


def create_mixtral(device="cpu", implementation="grouped_mm", dtype=torch.float32):
    import transformers

    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.MixtralConfig(vocab_size=40, num_hidden_layers=2, num_local_experts=8, **sizes)
    options = {"experts_implementation": implementation, "dtype": dtype}
    return transformers.AutoModelForCausalLM.from_config(config, **options).to(device)


def start_mixtral_cluster(start_cluster, directory):
    create_mixtral().save_pretrained(directory / "model")
    return start_cluster(directory / "model", "--preset=mixtral", "--backbone=frozen")


def read_layout(cluster):
    with moefed.Site(cluster.get_site_config(0)) as site:
        return site.layout


def create_worker_model(layout, create_model):
    return WorkerModel(ModelSettings(encode_function("model", create_model), layout, None, False), False, None, None)


def measure_patient(model, experts, compute_loss):
    """Return the gradient by part, the tokens of each expert, the patient's weight, and the allocated shapes."""
    with ExitStack() as stack:
        measure = GradientMeasurement(experts, clip_norm=1).observe_model(model, stack)
        with ShapeRecorder() as recorder:
            vectors = measure(compute_loss)
    space, (segments, weight) = GradientSpace(model.binding, experts), vectors["gradient"]
    vector = torch.zeros(space.length)
    for offset, values in segments:
        vector[offset:][: values.numel()] = values.ravel()
    parts = {name: torch.tensor(view.select_values(vector.numpy())) for name, view in space.locate_parts().items()}
    converted_parts = {name: torch.tensor(it) for name, it in space.iterate_parts(space.part_names, vector.numpy())}
    torch.testing.assert_close(parts, converted_parts, rtol=0, atol=0)
    return parts, vectors["routing"][0][1], weight, recorder.shapes


def compute_expected_parts(model, names, loss):
    parameters = [it for it in model.module.parameters() if it.requires_grad]
    gradients = dict(zip(parameters, torch.autograd.grad(loss, parameters, materialize_grads=True), strict=True))
    norm = torch.cat([it.ravel() for it in gradients.values()]).norm().item()
    return {name: it.float().cpu() for name, it in model.binding.convert_to_parts(names, gradients.get)}, norm


def add_penalty(module):
    return 1e-2 * module.model.layers[0].mlp.experts.down_proj.square().sum()


def add_row_terms(module):
    weight = module.model.layers[1].mlp.experts.down_proj
    return weight[-4].sum() + weight.mT[1][:3].square().sum() + weight.double()[1].sum()


def enable_checkpoints(module):
    (getattr(module, "activation_checkpointing_enable", None) or module.gradient_checkpointing_enable)()


def mask_rows(module):
    weight = module.model.layers[0].mlp.experts.gate_up_proj
    weight.register_hook(lambda gradient: gradient * (torch.arange(8, device=weight.device) % 2)[:, None, None])


@pytest.mark.parametrize("device", DEVICES)
def test_gradient_of_fused_experts_equals_autograd(start_cluster, tmp_path, device):
    layout = read_layout(start_mixtral_cluster(start_cluster, tmp_path))
    tokens = torch.tensor([[3, 9, 27, 1]], device=device)
    for implementation, dtype, prepare_model, compute_term, is_sparse in [
        ("grouped_mm", torch.float32, id, None, True),
        ("grouped_mm", torch.bfloat16, id, None, True),
        ("eager", torch.float32, id, None, True),
        ("batched_mm", torch.float32, id, None, False),
        ("grouped_mm", torch.float32, id, add_penalty, False),
        ("grouped_mm", torch.float32, id, add_row_terms, False),
        ("grouped_mm", torch.float32, mask_rows, None, False),
        ("grouped_mm", torch.float32, enable_checkpoints, None, False),
    ]:
        model = create_worker_model(layout, partial(create_mixtral, device, implementation, dtype))
        prepare_model(model.module.train())

        def compute_loss(module=model.module, compute_term=compute_term):
            return module(tokens, labels=tokens, use_cache=False).loss + (compute_term(module) if compute_term else 0)

        parts, counts, _, shapes = measure_patient(model, SENT_EXPERTS, compute_loss)
        expected, _ = compute_expected_parts(model, parts, compute_loss())
        tolerance = 1e-5 if dtype == torch.float32 else 2e-2
        for name, values in expected.items():
            assert (parts[name] - values).norm() <= tolerance * values.norm(), (name, implementation, compute_term)
        assert len(parts) == 2 + 3 * len(SENT_EXPERTS) and counts.sum() == 2 * 2 * 3
        assert measure_patient(model, frozenset(), compute_loss)[1].tolist() == counts.tolist()
        if is_sparse and hasattr(torch.nn.functional, "grouped_mm"):
            # The last token has no loss, so its experts are used without a count.
            used_count = sum(counts[expert] > 0 for expert in SENT_EXPERTS)
            assert [8, 32, 48] not in shapes and [8, 32, 96] not in shapes
            assert 0 < used_count <= shapes.count([32, 96]) <= used_count + 4 and used_count < len(SENT_EXPERTS)


def test_unsent_expert_modules_count_their_tokens_without_a_weight_gradient(start_cluster):
    torch.manual_seed(0)
    layout = read_layout(start_cluster(ClinicModel(hidden_width=13), "--backbone=frozen"))
    model, records = create_worker_model(layout, partial(ClinicModel, hidden_width=13)), torch.randn(50, WIDTH)
    compute_loss = partial(model.module.compute_loss, records)
    parts, counts, _, shapes = measure_patient(model, frozenset({2}), compute_loss)
    torch.testing.assert_close(parts, compute_expected_parts(model, parts, compute_loss())[0])
    expected_counts = model.module.gate(model.module.stem(records)).topk(2).indices.ravel().bincount(minlength=4)
    assert counts.tolist() == expected_counts.tolist()
    all_shapes = measure_patient(model, frozenset(range(4)), compute_loss)[3]
    assert all_shapes.count(sorted([13, WIDTH])) - shapes.count(sorted([13, WIDTH])) == 3


def test_weight_without_outputs_is_the_norm_over_all_experts(start_cluster, tmp_path):
    layout = read_layout(start_mixtral_cluster(start_cluster, tmp_path))
    model, tokens = create_worker_model(layout, create_mixtral), torch.arange(20)[None]

    def compute_loss():
        return model.module.model(tokens).last_hidden_state[..., 0].square().sum()

    weight = measure_patient(model, frozenset({3}), compute_loss)[2]
    assert weight == pytest.approx(compute_expected_parts(model, (), compute_loss())[1], rel=1e-4)
