"""T41b: if the first rank fails inside a call while its DataLoader's workers live, the other rank gets no error.

A `state_dict` hook raises `MemoryError` while the round loads. The forked workers hold the ranks' connections open. The
other rank must raise `MoefedError` within seconds. The control has no workers.
"""

import time

import torch
from harness import MixtureClassifier, run_ranks, run_script, start_cluster

import moefed.torch

LINGER_SECONDS = 25


def raise_memory_error(*_: object) -> None:
    raise MemoryError("the state_dict hook could not allocate its copy")


def train_rank(rank: int, config_path: str, worker_count: int) -> float:
    options = {"persistent_workers": True, "multiprocessing_context": "fork"} if worker_count else {}
    loader = torch.utils.data.DataLoader(range(64), batch_size=8, num_workers=worker_count, **options)
    model, started_at = MixtureClassifier(), None
    try:
        with moefed.torch.Site(config_path, model, timeout_seconds=10) as site:
            next(iter(loader))
            if rank == 0:
                model.register_state_dict_pre_hook(raise_memory_error)
            started_at = time.monotonic()
            next(site.iterate_rounds(1))
            raise AssertionError("iterate_rounds did not call the state_dict hook")
    except (MemoryError, moefed.MoefedError):
        assert started_at is not None, "the Site failed before iterate_rounds"
        if rank == 1:
            return time.monotonic() - started_at
    time.sleep(LINGER_SECONDS)  # The first rank continues with other work.
    return 0.0


def has_bug(is_control: bool) -> bool:
    with start_cluster(MixtureClassifier(), ["--backbone=shared"]) as cluster:
        _, wait_seconds = run_ranks(train_rank, str(cluster.get_site_config(0)), 0 if is_control else 1)
    print(f"the second rank got its error after {wait_seconds:.1f} s; the first rank exited after {LINGER_SECONDS} s")
    return wait_seconds > LINGER_SECONDS - 5


if __name__ == "__main__":
    run_script(has_bug)
