"""The rows that the caller has named with `add_records`, as the shared tensors are credited with them."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

from moefed.usage import Flags, Keys


@dataclass(eq=False)
class DeclaredRows:
    """The arguments of one call of `add_records`."""

    keys: Keys
    masks: Mapping[str, Flags]

    def count_patient_rows(self) -> Counter[int]:
        return Counter(key for row in self.keys.reshape(len(self.keys), -1).tolist() for key in set(row))


@dataclass(eq=False)
class BackwardRows:
    """The rows that a backward pass can have a gradient from: those declared since the previous one."""

    declarations: tuple[DeclaredRows, ...] = ()
    has_gradient: bool = False
    is_training: bool = True
    has_input_gradient: bool = False
    """This and `is_training` describe the model's last call."""

    @cached_property
    def patient_counts(self) -> Counter[int]:
        return sum((rows.count_patient_rows() for rows in self.declarations), Counter[int]())
