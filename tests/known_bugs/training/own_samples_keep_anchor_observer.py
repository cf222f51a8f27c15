"""SA1: after its first rounds, a loop that holds no copy of the weights has every torch function intercepted.

moefed takes its own samples of small parameters for outdated copies. The CPU time of a step is printed, but the result
depends only on whether a function mode is active after the last step. The control freezes the norms of 128 elements.
"""

import statistics
import time

import torch
from harness import create_language_model, create_notes, run_script, start_cluster, take_step

import moefed.torch


def has_bug(is_control: bool) -> bool:
    torch.set_num_threads(1)
    model, notes = create_language_model(hidden_size=512, head_dim=128, num_experts=8), create_notes(128, seed=0)
    for parameter in model.parameters():
        parameter.requires_grad_(parameter.numel() > 128 or not is_control)
    optimizer, is_intercepted = torch.optim.SGD(model.parameters(), lr=0.01), False
    with (
        start_cluster(model, ["--preset=qwen-moe", "--backbone=shared", "--public-data"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(3):
            durations = []
            for batch in notes.split(2):
                start_time = time.thread_time()
                take_step(optimizer, model(batch, labels=batch).loss)
                durations.append(time.thread_time() - start_time)
            is_intercepted = torch.overrides.has_torch_function((notes,))
            print(
                f"base version {training_round.base_version}: {1000 * statistics.median(durations):.1f} ms per step, "
                f"intercepted: {is_intercepted}, status {training_round.submit().status}"
            )
            cluster.close_round()
    return is_intercepted


run_script(has_bug)
