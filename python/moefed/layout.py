"""The model's tensors, by the group that they are downloaded and merged with."""

import json
from dataclasses import dataclass, field
from typing import Any, Literal, Self, TypeAlias

from moefed._arguments import check_integer

Role: TypeAlias = Literal["expert", "fused_experts", "router", "shared", "frozen", "local"]


@dataclass(frozen=True)
class TensorPart:
    """A whole tensor, or one expert's index on axis 0 of a fused tensor, which is named `NAME[row]`."""

    name: str
    tensor_name: str
    row: int | None
    shape: tuple[int, ...]
    dtype: str
    """The safetensors dtype in the imported checkpoint, such as "BF16"."""
    role: Role
    word_offset: int
    """The position in the group, in 32-bit words."""
    word_count: int
    first_expert: int | None = None
    """For a router or a fused tensor, the expert of index 0 on axis 0."""
    is_statistic: bool = False
    """Whether the tensor, such as a running variance, is published as the mean of the sites' base plus delta."""


@dataclass(frozen=True)
class Group:
    """The gate, one expert, or the frozen and local tensors."""

    parts: tuple[TensorPart, ...]
    stripes: tuple[int, ...]
    word_count: int

    @classmethod
    def from_json(cls, value: dict[str, Any]) -> Self:
        parts, word_offset = [], 0
        for part in value["parts"]:
            converted = {"shape": tuple(part["shape"]), "role": part["role"]["kind"], "word_offset": word_offset}
            converted["first_expert"] = part["role"].get("first_expert")
            parts.append(TensorPart(**(part | converted)))
            word_offset += part["word_count"]
        return cls(tuple(parts), tuple(value["stripes"]), word_offset)


def _decode_special_float(value: dict[str, Any]) -> object:
    """transformers writes an infinity as {"__float__": "Infinity"}."""
    return float(value["__float__"]) if value.keys() == {"__float__"} else value


@dataclass(frozen=True, repr=False)
class Layout:
    """Experts are numbered consecutively across MoE layers, as `moefed model inspect` shows."""

    gate: Group
    """The routers and every shared tensor."""
    experts: tuple[Group, ...]
    frozen: Group
    config: dict[str, Any] = field(default_factory=dict, compare=False)
    """The config.json that was imported with the model, if there was one."""

    @classmethod
    def from_json(cls, value: dict[str, Any]) -> Self:
        experts = tuple(Group.from_json(expert) for expert in value["experts"])
        config = json.loads(value["config"] or "{}", object_hook=_decode_special_float)
        return cls(Group.from_json(value["gate"]), experts, Group.from_json(value["frozen"]), config)

    def check_expert(self, expert: object) -> int:
        return check_integer("the expert index", expert, 0, len(self.experts) - 1)
