"""Turns feed-forward layers of a dense model into MoE layers that compute the same function at first."""

import copy
import os
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from operator import attrgetter
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

from moefed.errors import InvalidInputError, ModelMismatchError

ModelT = TypeVar("ModelT", bound=nn.Module)

CONFIG_KEY = "moefed_upcycling"
"""The section of config.json that has the arguments of `upcycle`. The default layout reads its `shared_modules`."""
FEED_FORWARD_NAMES = ("mlp", "ffn", "feed_forward", "DenseReluDense")
SPLIT_FEED_FORWARD_NAMES = {
    "intermediate": {"up": "intermediate", "down": "output.dense"},
    "fc1": {"up": "fc1", "activation": "activation_fn", "down": "fc2"},
}
"""Feed-forward layers that are several modules of their block, as in BERT and BART, by their first module's name."""


class SparseFeedForward(nn.Module):
    """Sends each token to `top_k` copies of `dense`, with weights that sum to 1."""

    def __init__(self, dense: nn.Module, expert_count: int, top_k: int) -> None:
        super().__init__()
        first = _list_projections(dense)[0]
        width = first.in_features if isinstance(first, nn.Linear) else first.weight.shape[0]
        self.top_k = top_k
        self.gate = nn.Linear(width, expert_count, bias=False, device=first.weight.device, dtype=first.weight.dtype)
        self.experts = nn.ModuleList(copy.deepcopy(dense) for _ in range(expert_count))
        self.train(dense.training)

    def forward(self, hidden_states: Tensor) -> Tensor:
        tokens = hidden_states.flatten(0, -2)
        logits, choices = self.gate(tokens).topk(self.top_k)
        weights = logits.float().softmax(-1)
        output = torch.zeros_like(tokens, dtype=torch.promote_types(tokens.dtype, torch.float32))
        for expert_index in choices.unique().tolist():
            rows, ranks = torch.where(choices == expert_index)
            output = output.index_add(0, rows, self.experts[expert_index](tokens[rows]) * weights[rows, ranks, None])
        return output.to(tokens.dtype).view_as(hidden_states)


def upcycle(
    model: ModelT,
    layers: Sequence[int | str],
    expert_count: int,
    *,
    top_k: int = 2,
    shared_modules: Sequence[str] | None = None,
    sample_inputs: Mapping[str, Any] | None = None,
) -> ModelT:
    """Replace feed-forward layers of `model` in place by `expert_count` copies and a random router, and return it.

    Args:
        layers: Indexes among the model's feed-forward layers, such as [-2, -1], or module paths.
        shared_modules: The paths of the modules that all sites train together. Everything else outside the new layers
            is frozen. The default is the head of a model of transformers, unless it predicts words, and for any other
            model no change to `requires_grad`.
        sample_inputs: The keyword arguments of one forward pass on public data, by which the routers are balanced.
    """
    if not 2 <= top_k <= expert_count:
        raise InvalidInputError(
            f"top_k is {top_k}, expected 2 to expert_count ({expert_count}); a single expert's weight is always 1, "
            "which gives the router no gradient"
        )
    if any(isinstance(module, SparseFeedForward) for module in model.modules()):
        raise InvalidInputError("the model is already upcycled; name all its layers in one call")
    paths = _resolve_layers(model, layers)
    for path in paths:
        _check_feed_forward(path, nn.Sequential(*map(model.get_submodule, _find_parts(model, path).values())))
    is_transformers_model = hasattr(model, "base_model_prefix")
    if shared_modules is None and is_transformers_model:
        shared_modules = _list_head_modules(model)
    if unknown_paths := set(shared_modules or ()) - dict(model.named_modules()).keys():
        raise InvalidInputError(f"shared_modules has {sorted(unknown_paths)}, which are no modules of the model")
    _replace_layers(model, paths, expert_count, top_k)
    if sample_inputs is not None:
        _balance_routers(model, paths, sample_inputs)
    if shared_modules is not None:
        _freeze_backbone(model, [*paths, *shared_modules])
    if is_transformers_model:
        section = {"layers": paths, "expert_count": expert_count, "top_k": top_k}
        setattr(model.config, CONFIG_KEY, section | {"shared_modules": list(shared_modules or ())})
    return model


def load_upcycled(directory: str | os.PathLike[str], **options: Any) -> Any:
    """Load an upcycled model of transformers from `save_pretrained` or an export. `options` go to `from_pretrained`."""
    import transformers

    config = transformers.AutoConfig.from_pretrained(directory)
    if (section := getattr(config, CONFIG_KEY, None)) is None:
        raise InvalidInputError(f"config.json in {directory} has no {CONFIG_KEY}; load it with from_pretrained")
    dense_class = getattr(transformers, config.architectures[0])

    def build_model(model: nn.Module, *arguments: Any, **keywords: Any) -> None:
        dense_class.__init__(model, *arguments, **keywords)
        _replace_layers(model, section["layers"], section["expert_count"], section["top_k"])

    # transformers selects a checkpoint's renamings by the name and the module of the class.
    members = {"__init__": build_model, "__module__": dense_class.__module__}
    sparse_class: Any = type(dense_class.__name__, (dense_class,), members)
    model, report = sparse_class.from_pretrained(directory, output_loading_info=True, **options)
    for kind in ("missing_keys", "unexpected_keys", "mismatched_keys"):
        if report[kind]:
            raise ModelMismatchError(f"{directory} does not fit its config.json: {kind} {sorted(report[kind])[:5]}")
    model.__class__ = dense_class
    _freeze_backbone(model, [*section["layers"], *section["shared_modules"]])
    return model


def _list_projections(module: nn.Module) -> list[Any]:
    """Return the linear layers, which include the Conv1D of GPT-2."""
    return [child for child in module.modules() if getattr(getattr(child, "weight", None), "ndim", 0) == 2]


def _find_parts(model: nn.Module, path: str) -> dict[str, str]:
    """Return the paths of the modules that make up the feed-forward layer at `path`, by their names in an expert."""
    name = path.rpartition(".")[2]
    parts = {key: path.removesuffix(name) + part for key, part in SPLIT_FEED_FORWARD_NAMES.get(name, {}).items()}
    try:
        is_split = bool(parts) and all(isinstance(attrgetter(part)(model), nn.Module) for part in parts.values())
    except AttributeError:
        is_split = False
    return parts if is_split else {"": path}


def _resolve_layers(model: nn.Module, layers: Sequence[int | str]) -> list[str]:
    modules = dict(model.named_modules())
    candidates: list[str] = []
    for path in modules:
        *ancestors, name = path.split(".")
        is_feed_forward = name in FEED_FORWARD_NAMES or len(_find_parts(model, path)) > 1
        is_nested = bool(candidates) and path.startswith(f"{candidates[-1]}.")
        if is_feed_forward and not is_nested and any(map(str.isdigit, ancestors)):
            candidates.append(path)
    paths = set()
    for layer in layers:
        if isinstance(layer, int) and -len(candidates) <= layer < len(candidates):
            layer = candidates[layer]
        if not layer or layer not in modules:
            raise InvalidInputError(
                f"layers has {layer!r}, expected a module's path or an index among the feed-forward layers {candidates}"
            )
        paths.add(layer)
    if not paths:
        raise InvalidInputError("layers is empty, expected for example [-2, -1]")
    return [path for path in modules if path in paths]


@torch.no_grad()
def _check_feed_forward(path: str, dense: nn.Module) -> None:
    """Refuse a module whose function would change, because it mixes tokens, or needs or returns anything else."""
    try:
        dense = copy.deepcopy(dense).float().eval()
        sparse = SparseFeedForward(dense, expert_count=4, top_k=2)
        tokens = torch.randn(2, 8, sparse.gate.in_features, device=sparse.gate.weight.device)
        expected = dense(tokens)
        torch.testing.assert_close(sparse(tokens), expected, rtol=0, atol=0.01 * float(expected.abs().max()))
    except (AssertionError, AttributeError, IndexError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidInputError(
            f"module {path} cannot be upcycled; expected linear layers that map each token by itself to a token of the "
            f"same width: {error!r}"
        ) from error


def _list_head_modules(model: Any) -> list[str]:
    if model.base_model is model or model.get_output_embeddings() is not None:
        return []
    return [name for name, child in model.named_children() if child is not model.base_model and [*child.parameters()]]


def _replace_layers(model: nn.Module, paths: Sequence[str], expert_count: int, top_k: int) -> None:
    for path in paths:
        parts = _find_parts(model, path)
        modules = OrderedDict((name, model.get_submodule(part)) for name, part in parts.items())
        dense = modules[""] if "" in modules else nn.Sequential(modules).train(modules["up"].training)
        last = _list_projections(dense)[-1]
        last_path = next(name for name, module in model.named_modules() if module is last)
        for part in parts.values():
            model.set_submodule(part, nn.Identity())
        model.set_submodule(path, SparseFeedForward(dense, expert_count, top_k))
        # The dense architecture's from_pretrained initializes missing layers randomly, but refuses a wrong shape.
        owner = model
        for name in last_path.split("."):
            if not hasattr(owner, name):
                owner.add_module(name, nn.Identity())
            owner = owner.get_submodule(name)
        owner.register_buffer("weight", last.weight.new_zeros(1))


@torch.no_grad()
def _balance_routers(model: nn.Module, paths: Sequence[str], sample_inputs: Mapping[str, Any]) -> None:
    """Make each router orthogonal to its mean input, which would otherwise send most tokens to the same experts."""

    def remove_mean(layer: Any, arguments: tuple[Tensor, ...]) -> None:
        tokens, mask = arguments[0].float(), sample_inputs.get("attention_mask")
        tokens = tokens[mask.bool()] if mask is not None and mask.shape == tokens.shape[:-1] else tokens.flatten(0, -2)
        direction = nn.functional.normalize(tokens.mean(0), dim=0)
        layer.gate.weight -= torch.outer(layer.gate.weight.float() @ direction, direction)

    with ExitStack() as stack:
        for module in model.modules():
            stack.callback(setattr, module, "training", module.training)
        for path in paths:
            stack.enter_context(model.get_submodule(path).register_forward_pre_hook(remove_mean))
        model.eval()(**sample_inputs)


def _freeze_backbone(model: nn.Module, trained_paths: Sequence[str]) -> None:
    model.requires_grad_(False)
    for path in trained_paths:
        model.get_submodule(path).requires_grad_(True)
