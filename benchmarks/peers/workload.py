"""The peers' view of a `moefed simulate` workload file: links, token counts, synthetic deltas and the merge.

A tensor is an expert, keyed by its index, or the gate. Sites generate the deltas of every round before the first one,
so generation is outside the round time. Their base is therefore the initial model; the peers' encodings have a fixed
rate, so the values do not affect their speed.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from peers.encodings import Encoding, Tensor

GATE_KEY = "gate"
RUN_DIRECTORY_VARIABLE = "PEER_RUN_DIRECTORY"
# A few units in the last place of the largest weights, and 10,000 times less than a typical delta.
MAX_ABSOLUTE_ERROR = 4e-8


@dataclass(frozen=True)
class Link:
    uplink_mbps: float | None = None
    downlink_mbps: float | None = None
    rtt_ms: float = 0.0


class Workload:
    def __init__(self, path: Path) -> None:
        document = json.loads(path.read_text())
        self.seed: int = document["seed"]
        self.own_deviation = 0.006 if document.get("private") else 0.0004 * 0.67**0.5
        self.model_shape: dict[str, int] = document["model"]
        self.links = [Link(**site) for site in document["sites"]]
        self.site_count = len(self.links)
        self.round_numbers = range(1, len(document["rounds"]) + 1)
        self.tensor_keys = [*map(str, range(self.model_shape["expert_count"])), GATE_KEY]
        self.token_counts: dict[tuple[int, int], dict[str, int]] = {}
        for round_number, plan in enumerate(document["rounds"], start=1):
            if plan.get("faults") or len(plan["submissions"]) != self.site_count:
                raise ValueError(f"round {round_number} of {path} must have no faults and one submission per site")
            for submission in plan["submissions"]:
                if submission.get("train_seconds") or "finish_before_close_seconds" in submission:
                    raise ValueError(f"round {round_number} of {path} has training time, which peers do not model")
                tokens = submission["tokens"]
                self.token_counts[round_number, submission["site"]] = {**tokens, GATE_KEY: sum(tokens.values())}

    def get_tensor_bytes(self, key: str) -> int:
        return self.model_shape["gate_bytes" if key == GATE_KEY else "expert_bytes"]

    def count_submission_bytes(self, round_number: int, site_index: int) -> int:
        return sum(map(self.get_tensor_bytes, self.token_counts[round_number, site_index]))

    def generate_normal(self, key: str, deviation: float, *stream: int) -> Tensor:
        generator = np.random.default_rng([self.seed, self.tensor_keys.index(key), *stream])
        return generator.standard_normal(self.get_tensor_bytes(key) // 4, dtype=np.float32) * np.float32(deviation)

    def generate_initial_tensor(self, key: str) -> Tensor:
        return self.generate_normal(key, 0.02, 0)

    def generate_initial_model(self) -> dict[str, Tensor]:
        return {key: self.generate_initial_tensor(key) for key in self.tensor_keys}

    def generate_deltas(self, key: str, round_number: int, site_indexes: list[int]) -> list[Tensor]:
        base = self.generate_initial_tensor(key)
        shared = self.generate_normal(key, 0.0004 * 0.33**0.5, 1, round_number)
        own_updates = (self.generate_normal(key, self.own_deviation, 2, round_number, site) for site in site_indexes)
        return [(base + (shared + own)) - base for own in own_updates]

    def generate_submission(self, round_number: int, site_index: int) -> dict[str, Tensor]:
        keys = self.token_counts[round_number, site_index]
        return {key: self.generate_deltas(key, round_number, [site_index])[0] for key in keys}

    def verify_model(self, model: dict[str, Tensor], encoding: Encoding) -> None:
        """Raises ValueError unless `model` equals a recomputation of all rounds that does not use WeightedSum."""

        def compute_error(key: str) -> float:
            expected = self.generate_initial_tensor(key)
            for round_number in self.round_numbers:
                sites = [site for site in range(self.site_count) if key in self.token_counts[round_number, site]]
                if sites:
                    weights = [float(self.token_counts[round_number, site][key]) for site in sites]
                    encoded_deltas = map(encoding.encode_tensor, self.generate_deltas(key, round_number, sites))
                    deltas = [encoding.decode_tensor(encoded, len(expected)) for encoded in encoded_deltas]
                    mean = np.average(deltas, axis=0, weights=weights)
                    expected = (expected + mean).astype(np.float32)
            return float(np.abs(expected - model[key]).max())

        with ThreadPoolExecutor() as executor:
            for key, error in zip(self.tensor_keys, executor.map(compute_error, self.tensor_keys), strict=True):
                if not error <= MAX_ABSOLUTE_ERROR:
                    raise ValueError(f"tensor {key} differs by {error}, expected at most {MAX_ABSOLUTE_ERROR}")


class WeightedSum:
    """The token-weighted float64 sum of one round's deltas, per tensor."""

    def __init__(self) -> None:
        self.sums: dict[str, NDArray[np.float64]] = {}
        self.token_totals: dict[str, int] = {}
        self.submission_count = 0

    def add_submission(self, deltas: dict[str, Tensor], token_counts: dict[str, int]) -> None:
        for key, delta in deltas.items():
            weighted_delta = np.multiply(delta, token_counts[key], dtype=np.float64)
            if key in self.sums:
                self.sums[key] += weighted_delta
            else:
                self.sums[key] = weighted_delta
            self.token_totals[key] = self.token_totals.get(key, 0) + token_counts[key]
        self.submission_count += 1

    def apply_mean(self, model: dict[str, Tensor]) -> None:
        for key, weighted_sum in self.sums.items():
            model[key] = (model[key] + weighted_sum / self.token_totals[key]).astype(np.float32)


def get_run_directory() -> Path:
    return Path(os.environ[RUN_DIRECTORY_VARIABLE])


def load_run_workload() -> Workload:
    return Workload(get_run_directory() / "workload.json")


def record_publication(submission_count: int) -> None:
    """Appends the time of a new version. The first record, with no submissions, marks the start of round 1."""
    with (get_run_directory() / "publications.jsonl").open("a") as file:
        print(json.dumps({"time": time.monotonic(), "submission_count": submission_count}), file=file)


def save_model(model: dict[str, Tensor]) -> None:
    temporary_path = get_run_directory() / "incomplete.npz"
    np.savez(temporary_path, allow_pickle=False, **model)
    temporary_path.rename(get_run_directory() / "model.npz")
