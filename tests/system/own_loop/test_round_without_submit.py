"""Round without submit."""

import multiprocessing

import torch

import moefed.torch
from system.harness import ApiCluster, measure_wait
from system.own_loop.torch_model import Model


def train_site(kit):
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with moefed.torch.Site(kit, model) as site:
        for index, training_round in enumerate(site.iterate_rounds()):
            kit.with_suffix(".started").touch()
            if index == 0:
                continue
            training_round.add_records(list(range(256)))
            (model(torch.randn(256, 16)) - 1).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
            print(training_round.submit().status)


def test_loop_continues_after_round_without_submit():
    """Every site leaves its first round without `submit`, and submits in all later ones."""
    cluster = ApiCluster(site_count=2, expert_count=2, expert_bytes=1024, settings={"round_duration": "3s"})
    context = multiprocessing.get_context("spawn")
    processes = [context.Process(target=train_site, args=[cluster.get_kit(site)]) for site in cluster.sites]
    for process in processes:
        process.start()
    assert measure_wait(
        lambda: all(cluster.get_kit(site).with_suffix(".started").exists() for site in cluster.sites), 90
    )
    duration = measure_wait(lambda: cluster.get_version() >= 2, 45)
    assert all(process.is_alive() for process in processes)
    cluster.run_command("status", timeout=30)
    version = cluster.get_version()
    print("round close:", cluster.run_json_command("round", "close"))
    assert duration is not None, f"the latest version is {version} after {(duration or 45) / 3:.0f} periods"
