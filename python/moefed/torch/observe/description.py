"""What the client takes to be true of a model. structure.py proposes each value that the caller does not declare."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, fields
from fnmatch import fnmatchcase
from typing import Literal, TypeAlias, TypeVar, get_args

from moefed.errors import InvalidInputError

T = TypeVar("T")
Dispatch: TypeAlias = Literal["indexes", "one_hot", "repeated_tokens", "sorted_tokens", "modules"]
TokenOrder: TypeAlias = Literal["batch_first", "sequence_first", "broadcast", "traced"]

ROW_ORDERS: tuple[TokenOrder, ...] = ("batch_first", "sequence_first")
"""The orders that experts allow. Release 0.3.1 printed the others for shared modules, where they have no effect."""
MANUAL_ADVICE = 'pass routing="manual" and call Site.record_routing with the chosen experts'


@dataclass(frozen=True, kw_only=True)
class ModelDescription:
    """How a batch's rows reach a model's experts and shared modules. The keys of the mappings may have `*` wildcards.

    Attributes:
        batch_input: The parameter of `forward` that has one row for each identifier of `add_records`. By default it
            is `input_ids`, `inputs_embeds`, or the first tensor without "mask" in its name.
        batch_axis: The axis of those rows, 0 or 1.
        mask_input: The parameter that is non-zero for real tokens, in modules that take `input_ids`. With None, the
            real tokens are those with a gradient.
        dispatch: How the experts below each module path receive their tokens.
        expert_indexes: For a dispatch by "indexes" or "one_hot", the parameter of `forward` that has the choices.
        token_orders: The order of the tokens in each MoE layer.
        position_tables: The shared embeddings and matrices that are sent whole, because no row or column is a word.
        output_layers: The linear layers with a row for each word of a vocabulary. They cannot be trained with floors.
        replica_ranks: The ranks, this one included, that receive the same batches, as with tensor parallelism.
        transient_buffers: The buffers outside the cluster's model that may change in the own loop, because no
            evaluation depends on their earlier values: caches, counters and schedules.
        branches, verify: Accepted for descriptions that release 0.3.1 printed. They have no effect.
    """

    batch_input: str | None = None
    batch_axis: int | None = None
    mask_input: str | None = "attention_mask"
    dispatch: Mapping[str, Dispatch] = field(default_factory=dict)
    expert_indexes: Mapping[str, str] = field(default_factory=dict)
    token_orders: Mapping[str, TokenOrder] = field(default_factory=dict)
    branches: Collection[str] | None = None
    position_tables: Collection[str] | None = None
    output_layers: Collection[str] | None = None
    replica_ranks: Collection[int] | None = None
    transient_buffers: Collection[str] | None = None
    verify: bool = True

    def __post_init__(self) -> None:
        if self.batch_axis not in (None, 0, 1):
            raise InvalidInputError(f"batch_axis is {self.batch_axis!r}, expected 0 or 1")
        for name, choices in (("dispatch", Dispatch), ("token_orders", TokenOrder), ("expert_indexes", None)):
            if not isinstance(mapping := getattr(self, name), Mapping):
                raise InvalidInputError(f"{name} is {mapping!r}, expected a mapping whose keys are module paths")
            for path, value in mapping.items():
                if choices is not None and value not in get_args(choices):
                    raise InvalidInputError(f"{name}[{path!r}] is {value!r}, expected one of {get_args(choices)}")
        for name in ("branches", "position_tables", "output_layers", "replica_ranks", "transient_buffers"):
            if isinstance(value := getattr(self, name), str) or not isinstance(value, Collection | None):
                raise InvalidInputError(f"{name} is {value!r}, expected a list")

    def __str__(self) -> str:
        """Return Python source that can be edited and passed to `Site`."""
        lines = ["ModelDescription("]
        for name in (member.name for member in fields(self) if member.name not in ("branches", "verify")):
            if isinstance(value := getattr(self, name), Mapping) and len(value) > 1:
                lines += [f"    {name}={{", *(f"        {key!r}: {it!r}," for key, it in value.items()), "    },"]
            else:
                lines.append(f"    {name}={value!r},")
        return "\n".join([*lines, ")"])


def find_declared(declarations: Mapping[str, T], path: str) -> T | None:
    """Return the value for `path` itself, or else that of the first pattern that matches it."""
    matches = (value for pattern, value in declarations.items() if fnmatchcase(path, pattern))
    return declarations[path] if path in declarations else next(matches, None)


def format_remedy(declaration: str) -> str:
    return f"pass description=moefed.torch.ModelDescription({declaration}) to Site"
