"""What a site downloads after a revert, and what a kit without a mode refuses."""

import time

import numpy as np
import torch

import moefed
import moefed.torch
from system.harness.local_cluster import start_private_cluster
from system.harness.models import ClinicModel
from system.private_loop.stalling_proxy import run_punctual_site

ROUND_SECONDS = 4
DOWNLOAD_SECONDS = 16


def test_site_that_joins_after_a_revert_downloads_once():
    """A site that joins after a revert downloads each expert once."""
    model = ClinicModel(hidden_width=4096, expert_count=32)
    downlink_mbps = 32 * sum(it.numel() for it in model.parameters()) / 1e6 / DOWNLOAD_SECONDS
    with (
        start_private_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
        run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    ):
        punctual_site.get_round(1)
        cluster.run_command("model", "revert", "--version", 0)
        first_version, started_at = punctual_site.get_round(2).version, time.monotonic()
        config_path = cluster.get_site_config(0)
        with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=downlink_mbps) as site:
            base_version = next(site.iterate_rounds()).base_version
            seconds = time.monotonic() - started_at
    summary = f"the site joined at version {first_version}, and began on version {base_version} after {seconds:.1f} s"
    print(summary)
    assert not ([summary] if seconds > 1.5 * DOWNLOAD_SECONDS else [])


def download_model(config_path):
    with moefed.Site(config_path) as site:
        site.sync()


def publish_harmful_version(config_path):
    with moefed.Site(config_path) as site:
        weights, generator = site.sync().read_weights(range(16)), np.random.default_rng(0)
        deltas = {name: 100 * generator.standard_normal(it.shape, "f4") for name, it in weights.items()}
        site.get_round(site.submit(0, deltas, dict.fromkeys(range(16), 100)).round)


def test_slow_site_replaces_the_experts_of_a_reverted_version():
    """A site on a slow downlink keeps no expert of a reverted version."""
    torch.manual_seed(0)
    model, rows, statuses = ClinicModel(hidden_width=4096, expert_count=16), torch.randn(256, 8), []
    with start_private_cluster(model, site_count=3, round_duration="6s") as cluster:
        for path in map(cluster.get_site_config, range(3)):
            path.write_text(path.read_text().replace('"differential"', '"public"'))
        config_path = cluster.get_site_config(0)
        publish_harmful_version(cluster.get_site_config(2))
        download_model(config_path)
        cluster.run_command("model", "revert", "--version", 0)
        with run_punctual_site(cluster.get_site_config(1)) as punctual_site:
            punctual_site.get_round(3)
            with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=3) as site:
                for training_round in site.iterate_rounds(3):
                    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
                    for batch in rows.split(64):
                        optimizer.zero_grad()
                        model.compute_loss(batch).backward()
                        optimizer.step()
                    statuses.append(str(training_round.submit().status))
                    print(f"base {training_round.base_version}: {sorted(training_round.working_set)}, {statuses[-1]}")
    assert not [f"the rounds after the revert are {statuses}"] * (set(statuses) == {"skipped"})


def test_zero_floors_do_not_disable_the_default_mode():
    """A kit without a mode sends no exact metrics, even if both floors are 0."""
    floors = "min_records = 0" + ("\nmin_positions_per_width = 0")
    with start_private_cluster(ClinicModel()) as cluster:
        kit_path = cluster.get_site_config(0)
        kit_path.write_text(kit_path.read_text().replace('mode = "differential"', floors))
        try:
            with moefed.Site(kit_path) as site:
                site.report_metrics({"loss": 0.123}, version=0, record_count=1)
        except moefed.MoefedError as error:
            print(f"refused: {error}")
        versions = cluster.run_command("metrics")["versions"]
    assert not ([f"a kit that names no mode sent {it['sites']}" for it in versions])
