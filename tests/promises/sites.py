"""A training site that uses the CLI, misbehaves in the ways that docs/site-guide.md allows, and records it all."""

import json
import random
import shutil

from safetensors.numpy import load_file, save_file

from .cluster import PROGRESS_TIMEOUT_SECONDS
from .model import EXPERT_COUNT, compute_digests, sample_matrices

# Written into the metadata of every deltas file. It must never reach a node.
PRIVATE_MARKER = "synthetic-patient-record-5f1c9a"
# The last expert is never trained, and the others have a Zipf distribution.
EXPERT_POPULARITY = [1 / (rank + 1) ** 1.5 for rank in range(EXPERT_COUNT - 1)]


def create_kill_timer(delay_seconds):
    return lambda elapsed_seconds: elapsed_seconds >= delay_seconds


class Site:
    MAX_TOKEN_COUNTS = (3, 5000, 5000, 5000, 2**32 - 1)
    DELTA_SCALES = (1e-3, 1e-11, 900.0)
    DELTA_SCALE_WEIGHTS = (40, 4, 1)
    ENCODINGS = ("lossless", "lossless", "lossless", "raw", "bf16", "quantized", "quantized")

    def __init__(self, cluster, name, seed):
        self.cluster, self.name = cluster, name
        self.random = random.Random(f"{seed}/{name}")
        self.kit_path = cluster.directory / "sites" / f"{name}.toml"
        self.directory = cluster.history.path.parent / "sites"
        self.state_generation = 0
        self.inputs = []
        self.undecided_inputs = {}
        self.synced_version, self.synced_weights = 0, {}
        self.highest_base = 0
        self.timeout_seconds = PROGRESS_TIMEOUT_SECONDS

    def run_command(self, command, *arguments, **options):
        arguments = ["site", command, "--config", self.kit_path, *arguments]
        result = self.cluster.run_command(*arguments, timeout_seconds=self.timeout_seconds, **options)
        return result | {"site": self.name, "state_generation": self.state_generation}

    def choose_experts(self):
        return sorted(set(self.random.choices(range(EXPERT_COUNT - 1), EXPERT_POPULARITY, k=self.random.randint(1, 5))))

    def sync_experts(self, experts, should_kill=None, weights_format="f32"):
        path = self.directory / f"{self.name}.model.safetensors"
        arguments = ["--output", path, "--experts", ",".join(map(str, experts)), "--weights-format", weights_format]
        result = self.run_command("sync", *arguments, should_kill=should_kill)
        if result["exit_status"] == 0:
            self.synced_version, self.synced_weights = result["output"]["version"], load_file(path)
            result["digests"] = compute_digests(self.synced_weights)
            if weights_format == "quantized":
                # A history has no rounded copy, so no delta may be relative to one.
                result["samples"], self.synced_weights = sample_matrices(self.synced_weights), {}
        self.cluster.history.record_event("sync", experts=list(experts), **result)
        return result["exit_status"] == 0

    def create_input(self, base_version, experts, is_base_dependent=False, encoding=None, scale=None, max_count=None):
        """Write new deltas. Their token counts are unique at this site, which identifies them in a round's record.

        `is_base_dependent` selects relative deltas and `lossless`, whose encoded chunks depend on the cached base.
        Otherwise the encoding is `encoding`, or random, like the deltas' `scale` and the counts' `max_count`.
        """
        tokens = None
        while tokens is None or any(tokens == earlier["tokens"] for earlier in self.inputs):
            count_limit = max_count or self.random.choice(self.MAX_TOKEN_COUNTS)
            tokens = {str(expert): self.random.randint(1, count_limit) for expert in experts}
        encoding = "lossless" if is_base_dependent else encoding or self.random.choice(self.ENCODINGS)
        has_base = base_version == self.synced_version and all(
            f"experts.{expert}.bias" in self.synced_weights for expert in experts
        )
        submission_input = self.cluster.history.record_event(
            "input",
            input_id=f"{self.name}.{len(self.inputs)}",
            site=self.name,
            base_version=base_version,
            tokens=tokens,
            delta_seed=self.random.getrandbits(48),
            scale=scale or self.random.choices(self.DELTA_SCALES, self.DELTA_SCALE_WEIGHTS)[0],
            is_relative=has_base and encoding != "quantized" and (is_base_dependent or self.random.random() < 0.7),
            encoding=encoding,
        )
        input_id = submission_input["input_id"]
        deltas = self.cluster.layout.create_deltas(submission_input, self.synced_weights)
        save_file(deltas, self.directory / f"{input_id}.safetensors", metadata={"note": PRIVATE_MARKER})
        (self.directory / f"{input_id}.json").write_text(json.dumps(tokens))
        self.inputs.append(submission_input)
        self.undecided_inputs[input_id] = submission_input
        self.highest_base = max(self.highest_base, base_version)
        return submission_input

    def disable_floors(self):
        """The deltas are synthetic, so they have no record counts."""
        if "min_records" not in self.kit_path.read_text():
            with self.kit_path.open("a") as kit:
                kit.write("min_records = 0\nmin_positions_per_width = 0\n")

    def submit_input(self, submission_input, uplink_mbps=1000, should_kill=None):
        input_id = submission_input["input_id"]
        self.disable_floors()
        arguments = [
            *("--base-version", submission_input["base_version"], "--encoding", submission_input["encoding"]),
            *("--deltas", self.directory / f"{input_id}.safetensors", "--tokens", self.directory / f"{input_id}.json"),
            *("--uplink-mbps", uplink_mbps),
        ]
        result = self.run_command("submit", *arguments, should_kill=should_kill)
        if result["exit_status"] in (0, 3):
            self.undecided_inputs.pop(input_id, None)
        return self.cluster.history.record_event("submit", input_id=input_id, **result)

    def delete_state(self):
        shutil.rmtree(self.directory / f"{self.name}.state")
        self.state_generation += 1

    def interrupt_submit(self, submission_input):
        self.submit_input(
            submission_input, self.random.choice([1, 1000]), create_kill_timer(self.random.uniform(0.01, 0.3))
        )

    def run_iteration(self, stop_event):
        """Sync, train and submit once, with at most one kind of misbehaviour."""
        experts = self.choose_experts()
        if self.random.random() < 0.05:
            self.sync_experts(range(EXPERT_COUNT), create_kill_timer(self.random.uniform(0.01, 0.1)))
        if not self.sync_experts(experts, weights_format=self.random.choice(["f32", "f32", "quantized"])):
            return
        base_version = self.synced_version
        behaviour = self.random.choice(
            ["normal"] * 6 + ["slow", "old_base", "future_base", "resume", "lose_state", "retrain", "abandon", "repeat"]
        )
        if behaviour == "old_base":
            base_version = max(0, base_version - self.random.randint(1, 3))
        elif behaviour == "future_base" and self.highest_base <= base_version:
            base_version += self.random.randint(1, 2)
        submission_input = self.create_input(base_version, experts)
        stop_event.wait(self.random.uniform(0, 1.5))
        if behaviour in ("resume", "lose_state", "retrain", "abandon"):
            self.interrupt_submit(submission_input)
        if behaviour in ("lose_state", "retrain"):
            self.delete_state()
        if behaviour == "retrain":
            submission_input = self.create_input(base_version, experts)
        if behaviour == "abandon":
            for _ in range(2):
                self.interrupt_submit(self.create_input(base_version, experts))
        self.submit_input(submission_input, uplink_mbps=0.25 if behaviour == "slow" else 1000)
        if behaviour == "repeat":
            self.submit_input(self.random.choice(self.inputs))

    def run_until_stopped(self, stop_event):
        while not stop_event.is_set():
            self.timeout_seconds = self.random.choice([2, 20])
            self.run_iteration(stop_event)
        self.timeout_seconds = PROGRESS_TIMEOUT_SECONDS

    def finish_submissions(self):
        """Get a verdict for every input, then submit once more, for the latest version."""
        for submission_input in list(self.undecided_inputs.values()):
            self.submit_input(submission_input)
        experts = self.choose_experts()
        self.sync_experts(experts)
        self.submit_input(self.create_input(self.synced_version, experts))
