"""A private site's download is slow, or outlasts its round."""

import os
import time
from functools import partial

import numpy as np
import pytest
import torch

import moefed.torch
from system.harness.local_cluster import run_site_command, set_epsilon, start_private_cluster
from system.harness.models import ClinicModel, create_patients
from system.harness.private_steps import compute_loss, read_delta, take_private_step
from system.private_loop.stalling_proxy import StallingProxy, create_model, run_punctual_site, wait_for_remaining_share


def compute_slow_loss(model, records):
    time.sleep(0.07)
    return model.compute_loss(records)


def create_model_of_16_experts():
    return ClinicModel(hidden_width=4096, expert_count=16)


def test_site_skips_the_round_that_ends_after_its_first_download():
    """A site whose first download outlasts a round does not start in the last quarter of the next."""
    model, patients = create_model(), create_patients(10)
    with (
        start_private_cluster(model, site_count=2, round_duration="10s") as cluster,
        run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    ):
        proxy = StallingProxy()
        with moefed.torch.Site(cluster.get_site_config(0), create_model, weights_format="f32") as site:
            version = punctual_site.get_round(punctual_site.get_round().open_round).version
            proxy.stall_next_download(partial(wait_for_remaining_share, punctual_site, version + 1, 0.08))
            for training_round in site.iterate_rounds(1):
                remaining_seconds = punctual_site.get_round().get_remaining_seconds(training_round.base_version + 1)
                training_round.train_patients(patients, compute_slow_loss)
                training_round.submit()
    assert proxy.has_stalled, "the download was smaller than STALL_AFTER_BYTES"
    assert remaining_seconds >= 2.5


def test_step_after_a_late_download_is_deferred():
    """A step on a version whose download ended after its deadline is deferred, or not charged."""
    model, patients = create_model(), create_patients(10)
    with (
        start_private_cluster(model, site_count=2, round_duration="10s") as cluster,
        run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    ):
        proxy, epsilons = StallingProxy(), []
        with moefed.torch.Site(cluster.get_site_config(0), create_model, weights_format="f32") as site:
            for training_round in site.iterate_rounds(2):
                training_round.train_patients(patients, compute_loss)
                receipt = training_round.submit()
                epsilons.append(run_site_command(cluster, "log")["max_epsilon"])
                if len(epsilons) == 1:
                    min_version = receipt.round + 1
                    proxy.stall_next_download(partial(wait_for_remaining_share, punctual_site, min_version, 0.6))
    assert proxy.has_stalled, "the download was smaller than STALL_AFTER_BYTES"
    assert receipt.is_acknowledged or epsilons[1] == epsilons[0]


ROUND_SECONDS = 12


def test_upload_is_planned_for_the_time_after_load_experts():
    """The planned upload fits the time that `load_experts` has left."""
    torch.manual_seed(0)
    model, patients = create_model_of_16_experts(), create_patients(2, token_count=128)
    model_mbps = 32e-6 * sum(parameter.numel() for parameter in model.parameters()) / ROUND_SECONDS
    options = {
        "weights_format": "f32",
        "max_downlink_mbps": 0.8 * model_mbps / 0.68,
        "max_uplink_mbps": model_mbps / 0.48,
    }
    policy = moefed.torch.UploadPolicy(encoding="raw", margin_seconds=0.5)
    with (
        start_private_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
        run_punctual_site(cluster.get_site_config(1)),
    ):
        config_path = set_epsilon(cluster, 1e8)
        with moefed.torch.Site(config_path, create_model_of_16_experts) as site:
            for training_round in site.iterate_rounds(1):
                training_round.train_patients(patients, compute_loss)
        with moefed.torch.Site(config_path, create_model_of_16_experts, policy, **options) as site:
            for training_round in site.iterate_rounds(1):
                training_round.load_experts()
                remaining_seconds = site.client.get_round().remaining_seconds
                training_round.train_patients(patients, compute_loss)
                receipt = training_round.submit()
    assert receipt.selection.link_seconds <= remaining_seconds


def test_site_continues_after_its_experts_are_reserved():
    """A site on a slow downlink continues once its usual experts are reserved for another."""

    def train_round(config_path):
        """Return the receipt of one round in a new `Site`."""
        with moefed.torch.Site(
            config_path, create_model_of_16_experts, weights_format="f32", max_downlink_mbps=downlink_mbps
        ) as site:
            return take_private_step(site, patients)

    model, downlink_mbps = create_model_of_16_experts(), None
    patients = {index: torch.ones(4, 8) for index in range(5)}
    with (
        start_private_cluster(model, site_count=2, round_duration="6s") as cluster,
        run_punctual_site(cluster.get_site_config(1)) as punctual_site,
    ):
        config_path = set_epsilon(cluster, 1e4)
        receipts = (train_round(config_path) for _ in range(3))
        used_experts = next(receipt.selection.tokens for receipt in receipts if receipt.selection.tokens)
        cluster.run_command("experts", "reserve", ",".join(map(str, used_experts)), "--sites", "site-001")
        punctual_site.get_round(punctual_site.get_round().open_round)
        downlink_mbps = 3
        assert train_round(config_path).selection.tokens.keys().isdisjoint(used_experts)


def submit_harmful_deltas(config_path):
    config_path.write_text(config_path.read_text().replace('"differential"', '"public"'))
    with moefed.Site(config_path) as site:
        weights, generator = site.sync().read_weights(range(4)), np.random.default_rng(0)
        deltas = {
            name: 1e-3 * generator.standard_normal(it.shape, "f4") + 3 * name.endswith("2.bias")
            for name, it in weights.items()
        }
        assert site.submit(1, deltas, dict.fromkeys(range(4), 100)).is_acknowledged


def test_revert_during_the_download_discards_the_momentum():
    """A site charges no step on a version that was reverted during its download, and starts its momentum again."""
    torch.manual_seed(0)
    model, patients, receipts = create_model(), create_patients(30), []
    with start_private_cluster(
        model, '--training-config={"max_rate": 0.001}', site_count=2, round_duration="10s"
    ) as cluster:
        policy, proxy = moefed.torch.UploadPolicy(encoding="lossless"), StallingProxy()
        revert_model = partial(cluster.run_command, "model", "revert", "--version", 0)
        with moefed.torch.Site(
            set_epsilon(cluster, 1e8), create_model, policy, weights_format="f32", max_downlink_mbps=6
        ) as site:
            del os.environ["HTTPS_PROXY"]  # The operator's command must bypass the stalled proxy.
            for training_round in site.iterate_rounds():
                training_round.load_experts()
                training_round.train_patients(patients, compute_loss)
                receipts.append(receipt := training_round.submit())
                if receipt.base_version == 0:
                    site.load_latest(1)
                    submit_harmful_deltas(cluster.get_site_config(1))
                    assert cluster.close_round() == 2
                    proxy.stall_next_download(revert_model)
                elif receipt.base_version == 3:
                    break
            site.client.get_round(4)
        first, last = read_delta(cluster, 1), read_delta(cluster, 4)
    assert any(it.base_version == 2 for it in receipts), "the site did not load version 2"
    assert float(last @ first / (first @ first)) == pytest.approx(1, abs=0.1)
    assert all(receipt.reason != "stale_base" for receipt in receipts)
