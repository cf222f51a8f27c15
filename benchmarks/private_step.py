"""Measures a patient's time in `train_patients` against a batched step, and the time of the noise, on one core.

Each figure is the CPU time of the script and its worker. The two loops alternate, and each repetition is printed.
"""

import json
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import torch
import transformers

import moefed.torch
from moefed.testing import LocalCluster

REPETITION_COUNT = 3
BATCH_TOKEN_COUNT = 2048
NOISE_PARAMETER_COUNT = 400_000_000


def compute_loss(model: Any, tokens: torch.Tensor) -> Any:
    return model(tokens, labels=tokens).loss


def read_cpu_seconds() -> float:
    """Include the workers, which are children of the fork server."""
    descendants = psutil.Process().children(recursive=True)
    workers = (process for process in descendants if "forkserver" in process.cmdline()[-1])
    return time.process_time() + sum(sum(process.cpu_times()[:2]) for process in workers)


def compare_steps(cluster: LocalCluster, site_index: int, config: Any, patient_count: int, token_count: int) -> None:
    create_model = partial(transformers.MixtralForCausalLM, config)
    batched_model = create_model()
    notes = torch.randint(config.vocab_size, (patient_count, token_count))
    with moefed.torch.Site(cluster.get_site_config(site_index), create_model) as site:
        for name, parameter in batched_model.named_parameters():
            parameter.requires_grad_(".mlp." in name)
        optimizer = torch.optim.AdamW(batched_model.parameters(), fused=True)
        for index, training_round in enumerate(site.iterate_rounds(1 + REPETITION_COUNT)):
            started_at = read_cpu_seconds()
            for batch in torch.split(notes, BATCH_TOKEN_COUNT // token_count):
                batched_model(batch, labels=batch).loss.backward()
                optimizer.step()
                optimizer.zero_grad()
            batched_seconds, started_at = read_cpu_seconds() - started_at, read_cpu_seconds()
            training_round.train_patients(dict(enumerate(notes[:, None])), compute_loss)
            private_seconds = read_cpu_seconds() - started_at
            training_round.submit()
            cluster.close_round()
            print(
                f"{token_count} tokens{'' if index else ', with the census'}: "
                f"{1e3 * private_seconds / patient_count:.1f} ms against {1e3 * batched_seconds / patient_count:.1f} "
                f"batched, {private_seconds / batched_seconds:.2f} times"
            )


def measure_noise(config_path: Path) -> None:
    terms = {"kind": "step", "base_version": 0, "campaign_id": (0, 0), "budget_share": 1, "period_ms": 0}
    with moefed.Site(config_path) as site:
        for _ in range(REPETITION_COUNT):
            charge, started_at = site._native_site.plan_charge(json.dumps(terms), []), time.process_time()
            assert charge is not None
            charge.start_sum(NOISE_PARAMETER_COUNT, 1).add_values(np.zeros(1, np.int64))
            print(f"noise for {NOISE_PARAMETER_COUNT:,} parameters: {time.process_time() - started_at:.1f} s")


def main() -> None:
    torch.set_num_threads(1)
    sizes: Any = {"hidden_size": 256, "intermediate_size": 512, "num_attention_heads": 4, "num_key_value_heads": 4}
    config = transformers.MixtralConfig(vocab_size=1024, num_hidden_layers=2, num_local_experts=8, **sizes)
    with tempfile.TemporaryDirectory() as directory:
        model_path, options = Path(directory, "model"), ["--preset=mixtral", "--backbone=frozen", "--privacy=public"]
        transformers.MixtralForCausalLM(config).save_pretrained(model_path)
        with LocalCluster(Path(directory, "cluster"), model_path, site_count=3, options=options) as cluster:
            compare_steps(cluster, 0, config, 192, 64)
            compare_steps(cluster, 1, config, 24, 1024)
            measure_noise(cluster.get_site_config(2))


if __name__ == "__main__":
    main()
