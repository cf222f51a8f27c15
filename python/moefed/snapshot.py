"""One published version, read from the site's cache. Only `read_cached_expert` can return another version."""

import json
import math
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from moefed import _native
from moefed._arguments import WeightsFormat
from moefed.errors import InvalidInputError
from moefed.layout import Group, Layout, TensorPart

STORED_DTYPES = {
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
    "BF16": "uint16",
    "BOOL": "bool",
}


class Snapshot:
    """The result of `Site.sync`. It is readable until the site syncs to a later version or in another format.

    Every read returns new, writable arrays, or views of `output`, which has the group's `word_count`. Merged tensors
    are float32 master weights. Frozen and local tensors keep their dtype, except that bfloat16 is widened to float32.
    """

    def __init__(self, native_site: _native.Site, layout: Layout, outcome_json: str) -> None:
        outcome = json.loads(outcome_json)
        self._native_site = native_site
        self._layout = layout
        self._fetched_experts: set[int] = set()
        self._other_format: WeightsFormat | None = None
        self.version: int = outcome["version"]
        self.weights_format: WeightsFormat = json.loads(native_site.get_synced_format())
        self.downloaded_experts: list[int] = outcome["downloaded_experts"]
        """The experts of which anything was downloaded, by the sync or by a later read."""
        self.downloaded_bytes: int = outcome["downloaded_bytes"]

    def _open_whole_version(self) -> "Snapshot | None":
        """Return the newest version of which the cache holds every expert, which may precede this one."""
        if (version := self._native_site.get_whole_version()) is None:
            return None
        outcome = {"version": version, "downloaded_experts": [], "downloaded_bytes": 0}
        snapshot = Snapshot(self._native_site, self._layout, json.dumps(outcome))
        snapshot._fetched_experts.update(range(len(self._layout.experts)))
        return snapshot

    def list_outdated_experts(self) -> list[int]:
        """Return the experts that `fetch_experts` would have to download."""
        return self._native_site.list_outdated_experts(self.version)

    def fetch_experts(self, experts: Iterable[int]) -> None:
        """Download this version of `experts` into the cache, even if later versions are published."""
        indexes = {self._layout.check_expert(expert) for expert in experts} - self._fetched_experts
        if not indexes:
            return
        outcome = json.loads(self._native_site.fetch_experts(self.version, list(indexes)))
        self._fetched_experts |= indexes
        self.downloaded_experts = sorted({*self.downloaded_experts, *outcome["downloaded_experts"]})
        self.downloaded_bytes += outcome["downloaded_bytes"]

    def read_gate(self, output: NDArray[np.float32] | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the routers and every shared tensor."""
        return self._read_group(self._layout.gate, output)

    def read_expert(self, expert: int, output: NDArray[np.float32] | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the tensors of `expert`, and download them first if the cache lacks them."""
        self.fetch_experts([expert])
        return self._read_group(self._layout.experts[expert], output)

    def read_cached_expert(
        self, expert: int, output: NDArray[np.float32] | None = None
    ) -> dict[str, NDArray[np.float32]]:
        """Return the newest complete version of `expert` in the cache. Download it only if there is none."""
        group = self._layout.experts[self._layout.check_expert(expert)]
        words = np.empty(group.word_count, np.float32) if output is None else output
        if self._native_site.read_stripes(None, list(group.stripes), words.view(np.uint8)):
            return decode_group(group, words)
        return self.read_expert(expert, words)

    def read_frozen(self) -> dict[str, NDArray[Any]]:
        """Return the frozen tensors, and the imported values of the local ones."""
        return self._read_group(self._layout.frozen)

    def read_weights(self, experts: Iterable[int]) -> dict[str, NDArray[np.float32]]:
        """Return the gate and `experts`: the tensors that a submission for those experts has deltas of."""
        experts = list(experts)
        self.fetch_experts(experts)
        groups = [self._layout.gate, *(self._layout.experts[expert] for expert in experts)]
        return {name: array for group in groups for name, array in self._read_group(group).items()}

    def _observe_synced_format(self) -> None:
        """A sync in another format ends this snapshot, because a later one in its format may select another copy."""
        if (synced_format := json.loads(self._native_site.get_synced_format())) != self.weights_format:
            self._other_format = synced_format

    def _read_group(self, group: Group, output: NDArray[np.float32] | None = None) -> dict[str, NDArray[Any]]:
        # Otherwise two reads could differ, and a delta would include the difference between two copies.
        self._observe_synced_format()
        if (other_format := self._other_format) is not None:
            raise InvalidInputError(
                f"the snapshot has weights_format {self.weights_format!r}, but a later sync selected {other_format!r}"
            )
        words = np.empty(group.word_count, np.float32) if output is None else output
        self._native_site.read_stripes(self.version, list(group.stripes), words.view(np.uint8))
        return decode_group(group, words)


def decode_group(group: Group, words: NDArray[np.float32]) -> dict[str, NDArray[Any]]:
    return {part.name: _decode_part(part, words[part.word_offset :][: part.word_count]) for part in group.parts}


def _decode_part(part: TensorPart, words: NDArray[np.float32]) -> NDArray[Any]:
    if part.role not in ("frozen", "local"):
        return words.reshape(part.shape)
    array = np.frombuffer(words.data, STORED_DTYPES[part.dtype], math.prod(part.shape))
    if part.dtype == "BF16":
        array = np.left_shift(array, 16, dtype=np.uint32).view(np.float32)
    return np.require(array, requirements="A").reshape(part.shape)
