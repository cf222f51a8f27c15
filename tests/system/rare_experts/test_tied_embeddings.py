"""Detection of tied word embeddings in an imported checkpoint."""

import json
import math

import numpy as np
from safetensors.numpy import save_file

from system.harness import Cluster, create_directory, create_random_tensors, run_command


def test_tie_is_found_beside_another_embedding():
    """Regression: tied word embeddings are not recognized if another embedding of the vocabulary's size has a shorter
    name.
    """
    directory, generator = create_directory(), np.random.default_rng(0)
    embedding, other_embedding = generator.standard_normal((2, 100, 32), "f4")
    tensors = create_random_tensors(0) | {"model.embed_tokens.weight": embedding, "lm_head.weight": embedding.copy()}
    save_file(tensors | ({"mtp.embed_tokens.weight": other_embedding}), directory / "model.safetensors")
    (directory / "config.json").write_text(
        json.dumps({"model_type": "example", "vocab_size": 100, "tie_word_embeddings": True})
    )
    lines = run_command("model", "inspect", directory, "--backbone", "shared", check=True).stdout.splitlines()
    fields = next(line for line in lines if line.startswith("lm_head.weight")).split()
    assert "tied" in fields, " ".join(fields)


def test_tie_is_found_with_infinity_in_configuration():
    """Regression: `Infinity` in config.json silently disables the detection of tied word embeddings.

    transformers 4 writes `"time_step_limit": [0.0, Infinity]` for models with Mamba layers, and the import accepts
    that.
    """
    directory = create_directory()
    embedding = np.random.default_rng(0).standard_normal((48, 8), "f4")
    tensors = create_random_tensors(0) | {"model.embed_tokens.weight": embedding, "lm_head.weight": embedding.copy()}
    save_file(tensors, directory / "model.safetensors")
    limit = math.inf
    config = {"model_type": "hybrid", "vocab_size": 48, "tie_word_embeddings": True, "time_step_limit": [0.0, limit]}
    (directory / "config.json").write_text(json.dumps(config))
    cluster = Cluster(directory, init_options=["--backbone", "shared"], site_count=2)
    delta = np.random.default_rng(1).standard_normal((48, 8), "f4") / 100
    deltas = create_random_tensors(1, [0]) | {"model.embed_tokens.weight": delta}
    result = cluster.submit_files(0, 0, deltas, {0: 100})
    assert not result.returncode, f"the submission of a tied tensor's source alone gave {result.stdout.strip()}"
