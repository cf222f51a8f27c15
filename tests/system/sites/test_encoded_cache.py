"""Random sequences of syncs, faults and releases on one state directory, whose quantized stripes are stored encoded."""

import random
import time

import numpy as np
import pytest
from safetensors.numpy import load_file

from system.harness import BINARY, Cluster, create_random_tensors, run_shell

SHAPE = (256, 256)
ROUND_COUNT = 20


def damage_cache(cluster, generator):
    paths = sorted(cluster.get_state_directory(0).glob("cache-1/*"))
    for path in generator.sample(paths, min(len(paths), 3)):
        content = bytearray(path.read_bytes())
        if content:
            content[generator.randrange(min(len(content), generator.choice([32, len(content)])))] ^= 0xFF
        path.write_bytes(generator.choice([content, content, content[: len(content) // 2], b""]))
        if generator.random() < 0.2:
            path.unlink()


def kill_sync(cluster, generator):
    arguments = ["--config", cluster.get_kit(0), "--output", "killed.safetensors", "--weights-format", "quantized"]
    process = cluster.start_command("site", "sync", *arguments)
    time.sleep(generator.uniform(0.01, 0.15))
    process.kill()
    process.communicate()


def sync_on_full_disk(cluster, generator):
    """The sync may fail, but the next one must not."""
    filler = cluster.get_state_directory(0) / "other-file"
    run_shell(f"cat /dev/zero >{filler}; truncate --size=-{generator.choice([0, 64, 256])}K {filler}")
    result = cluster.sync_site(0, "--weights-format", "quantized", "--timeout", "5s")
    assert result.returncode == 0 or "No space left" in result.text, result.text
    filler.unlink()


@pytest.mark.parametrize("seed", range(2))
def test_every_sync_returns_its_version(previous_binary, seed):
    generator = random.Random(seed)
    model = create_random_tensors(0, scale=0.02, shape=SHAPE)
    cluster = Cluster(model, settings={"outlier_rms_factor": 0, "round_duration": "1h"})
    cluster.get_state_directory(0).mkdir(mode=0o700)
    run_shell(f"mount -t tmpfs -o size=16m,mode=700 tmpfs {cluster.get_state_directory(0)}")
    version = 0
    for round_index in range(ROUND_COUNT):
        if version > 1 and generator.random() < 0.1:
            version = cluster.request_json("model", "revert", "--version", version - 1)["version"]
        else:
            experts = generator.sample(range(4), generator.randint(2, 4))
            deltas = create_random_tensors(1 + round_index, experts, generator.choice([1e-5, 2e-3, 2e-3]), shape=SHAPE)
            cluster.submit_files(1, version, deltas, dict.fromkeys(experts, 100), check=True)
            version = cluster.close_round()
        if fault := generator.choice([None, None, damage_cache, kill_sync, sync_on_full_disk]):
            fault(cluster, generator)
        binary = generator.choice([BINARY] * 4 + [previous_binary])
        weights_format = generator.choice(["quantized"] * 6 + ["f32"])
        experts = ",".join(map(str, generator.sample(range(4), generator.choice([1, 2, 4, 4]))))
        result = cluster.sync_site(0, "--weights-format", weights_format, "--experts", experts, binary=binary)
        assert result.returncode == 0 and result.json["version"] == version, result.text
        exact_weights = cluster.export_model(version, "--exact")
        for name, tensor in load_file(cluster.directory / "s0.safetensors").items():
            max_error = np.abs(exact_weights[name]).mean() / 8 if weights_format == "quantized" else 0
            assert np.abs(tensor - exact_weights[name]).max() <= max_error, (version, name)
