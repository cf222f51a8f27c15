"""Detects that an adapter's B matrices were written from a copy of an earlier round, whose training is already sent.

Training on the same data can closely reproduce the earlier matrices, so only exact copies are evidence.
"""

import hashlib
import weakref
from collections import deque
from pathlib import Path

import torch
from torch import Tensor
from torch.optim import Optimizer

from moefed._state_files import read_record, write_record
from moefed.torch.model.adapters import Adapter, AdapterSet, list_adapters
from moefed.torch.model.weight_sampler import WeightSampler, sample_tensor

FORMAT_VERSION = 1
MAX_HISTORY_LENGTH = 16


class AdapterCopyDetector:
    def __init__(self, model: torch.nn.Module, adapter_set: AdapterSet, state_directory: Path) -> None:
        self._model, self._adapter_set = model, adapter_set
        self._path = state_directory / "adapter-hashes.json"
        stored_history = read_record(self._path, FORMAT_VERSION).get("history", [])
        self._history: deque[tuple[int, str, dict[str, str]]] = deque(stored_history, maxlen=MAX_HISTORY_LENGTH)
        """Each earlier submission's base version, and the hashed samples of that base and of its non-zero matrices."""
        self._submitted_samples: dict[str, str] = {}
        self._version, self._base_hash = 0, ""
        self.record_load(0)

    def record_load(self, version: int) -> None:
        if self._submitted_samples:
            self._history.append((self._version, self._base_hash, self._submitted_samples))
        self._version, self._submitted_samples = version, {}
        self._is_in_place = weakref.WeakKeyDictionary[Optimizer, bool]()
        self._suspect_masters = weakref.WeakKeyDictionary[Optimizer, list[tuple[str, Tensor, Tensor]]]()
        """The name, master weights and sample of each earlier matrix that an optimizer had before its first step."""
        self._masters: list[tuple[Tensor, torch.dtype]] = []
        """The optimized tensors outside the model that have the shape of a matrix, each with that matrix's dtype."""
        self._outdated_masters: list[tuple[str, Tensor]] = []
        self._sampler: WeightSampler | None = None
        self._start_sample = self._stepped_sample = torch.zeros(0)

    def record_base(self, sample: Tensor) -> None:
        """`sample` is of the loaded weights, which a revert publishes again under another version number."""
        self._base_hash = _hash_sample(sample)

    def observe_step(self, optimizer: Optimizer, has_stepped: bool) -> None:
        if not self._history:
            return
        if optimizer not in self._is_in_place:
            self._examine_optimizer(optimizer)
        for name, master, earlier in self._suspect_masters.pop(optimizer, ()) if has_stepped else ():
            # A step may begin by copying the model's matrix, which is zero after a load.
            if torch.dist(sample := sample_tensor(master).float(), earlier) < sample.norm():
                self._outdated_masters.append((name, master))
        if has_stepped and self._is_in_place[optimizer] and self._sampler is not None:
            self._stepped_sample = self._sampler.read_sample()

    def _examine_optimizer(self, optimizer: Optimizer) -> None:
        matrices = _list_matrices(list_adapters(self._model))
        parameters = {id(it): it for group in optimizer.param_groups for it in group["params"]}
        self._is_in_place[optimizer] = any(id(it) in parameters for it in matrices.values())
        if matrices and self._sampler is None:
            self._sampler = WeightSampler(matrices)
            self._start_sample = self._stepped_sample = self._sampler.read_sample()
        names_by_sample = {sample: name for *_, samples in self._history for name, sample in samples.items()}
        formats = {(it.shape, it.dtype) for it in matrices.values()}
        for master in (parameters[it] for it in parameters.keys() - map(id, self._model.parameters())):
            for dtype in (dtype for shape, dtype in formats if shape == master.shape and not master.is_sparse):
                self._masters.append((master, dtype))
                name = names_by_sample.get(sample := _hash_sample(sample_tensor(master).to(dtype)), "")
                if name in matrices and sample != _hash_sample(sample_tensor(matrices[name])):
                    entry = name, master, sample_tensor(master).to(torch.float32, copy=True)
                    self._suspect_masters.setdefault(optimizer, []).append(entry)

    def find_outdated_matrix(self) -> str | None:
        """Call it before a submission. If it finds none, later rounds are compared with the present matrices."""
        matrices = _list_matrices([it for it in self._adapter_set.adapters if it.is_in_model])
        sampler = WeightSampler(matrices)
        samples = _split_sample(sampler, sampler.read_sample())
        for name, master in self._outdated_masters:
            if name in samples and samples[name] == _hash_sample(sample_tensor(master).to(matrices[name].dtype)):
                return name
        if self._sampler is not None:
            start, stepped = (_split_sample(self._sampler, it) for it in (self._start_sample, self._stepped_sample))
            trained = {_hash_sample(sample_tensor(master).to(dtype)) for master, dtype in self._masters}
            assigned = {it for it in samples.items() - start.items() - stepped.items() if it[1] not in trained}
            for version, base_hash, earlier in self._history if assigned else ():
                if version != self._version and base_hash != self._base_hash and assigned <= earlier.items():
                    return min(assigned)[0]
        self._submitted_samples = samples
        if samples:
            history = [*self._history, (self._version, self._base_hash, samples)]
            write_record(self._path, FORMAT_VERSION, {"history": history})
        return None


def _list_matrices(adapters: list[Adapter]) -> dict[str, Tensor]:
    return {f"{it.path}.lora_B.{it.name}.weight": it.get_b_matrix() for it in adapters}


def _hash_sample(sample: Tensor) -> str:
    return hashlib.blake2b(sample.float().cpu().numpy().tobytes(), digest_size=12).hexdigest()


def _split_sample(sampler: WeightSampler, sample: Tensor) -> dict[str, str]:
    """Return the hashes of the non-zero slices of `sample`, by the name of the matrix."""
    values = sample.cpu()
    return {name: _hash_sample(values[it]) for name, it in sampler.iterate_slices() if values[it].any()}
