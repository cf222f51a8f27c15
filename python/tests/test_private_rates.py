"""The size of a private step and of its noise, whatever the cohort, the attendance and the budget do."""

import json
import subprocess
from functools import partial

import pytest
import torch

import moefed.torch
from moefed.torch.loop.private.update import MOMENTUM
from plain_model import WIDTH, export_tensors
from private_sites import (
    ClinicModel,
    compute_loss_metric,
    create_patients,
    remove_noise,
    scale_loss,
    take_step,
)
from seeded_noise import seed_noise  # noqa: F401

MAX_PUBLISHED_NOISE = 4.2 * 0.007


def test_default_step_lowers_the_loss_when_the_noise_is_that_of_a_million_patients(start_cluster):
    cluster, patients = start_cluster(model := ClinicModel(), "--backbone=shared"), create_patients(100)
    losses = []
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        for _ in range(15):
            take_step(site, patients)
            site.copy_weights(model)
            losses.append(model.compute_loss(torch.cat(list(patients.values()))).item())
            cluster.close_round()
    assert max(losses[1:]) < losses[0] and losses[-1] < losses[0] / 4, losses


def compute_small_value_loss(model, records):
    return (model(records) - 0.1 * records[:, :4].sum(1, keepdim=True) / 2).square().mean()


def test_step_shrinks_when_it_overshoots_targets_of_a_small_scale(start_cluster):
    torch.manual_seed(0)
    cluster, patients = start_cluster(model := ClinicModel(), "--backbone=shared"), create_patients(20, 16)
    records, losses = torch.cat(list(patients.values())), []
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        for _ in range(20):
            take_step(site, patients, compute_small_value_loss)
            site.copy_weights(model)
            losses.append(compute_small_value_loss(model, records).item())
            cluster.close_round()
    assert max(losses[5:]) < losses[0] and losses[-1] < losses[0] / 4, losses


def create_offset_model():
    (model := ClinicModel()).offset = torch.nn.Parameter(torch.zeros(1))
    return model


def compute_offset_loss(model, target):
    return (model.offset + 1e-3 * model(torch.ones(1, WIDTH)).mean() - target).abs().sum()


def test_rate_does_not_rise_near_the_optimum_of_the_larger_site(start_cluster):
    """The sites' patients have targets around -1 and 1, and the median of all is -0.25."""
    cluster, offsets = start_cluster(create_offset_model(), "--backbone=shared"), []
    for _ in range(14):
        for index, (count, mean) in enumerate([(60, -1), (40, 1)]):
            targets = mean + 1.5 * torch.special.ndtri((torch.arange(count) + 0.5) / count)
            kit = cluster.get_site_config(index) if offsets else remove_noise(cluster, index)
            with moefed.torch.Site(kit, create_offset_model) as site:
                take_step(site, dict(enumerate(targets)), compute_offset_loss)
        offsets.append(export_tensors(cluster, cluster.close_round())["offset"].item())
    assert offsets[-1] == pytest.approx(-0.25, abs=0.3), offsets


@pytest.mark.parametrize(
    "patient_counts",
    [
        pytest.param([[100], [100], [2500]], id="growing"),
        pytest.param([[2500], [2500], [300]], id="shrinking"),
        pytest.param([[60, 600, 600, 600], [60]], id="absent"),
    ],
)
def test_published_noise_stays_within_its_multiple_of_noise_step(start_cluster, patient_counts):
    """`patient_counts` has each round's sites. Half of the inputs are zero, so their weights change by noise alone."""
    model, mask = ClinicModel(width=8 * WIDTH), torch.arange(8 * WIDTH) < 4 * WIDTH
    cluster = start_cluster(model, "--backbone=shared", '--training-config={"max_rate": 40}', site_count=4)
    create_model = partial(ClinicModel, width=8 * WIDTH)
    sites = [moefed.torch.Site(cluster.get_site_config(index), create_model) for index in range(len(patient_counts[0]))]
    for counts in patient_counts:
        for site, count in zip(sites, counts, strict=False):
            patients = dict(enumerate(torch.randn(count, 2, 8 * WIDTH) * mask))
            assert take_step(site, patients).is_acknowledged
        version = cluster.close_round()
    for site in sites:
        site.close()
    change = export_tensors(cluster, version)["stem.weight"] - export_tensors(cluster, version - 1)["stem.weight"]
    assert 0 < change[:, ~mask].std() < MAX_PUBLISHED_NOISE


@pytest.mark.parametrize("encoding", ["lossless", "quantized"])
def test_noise_step_is_the_published_deviation_with_the_rounding_of_the_upload(start_cluster, encoding):
    """The inputs are zero, so their weights change by noise alone."""
    create_model = partial(ClinicModel, width=16 * WIDTH)
    cluster = start_cluster(create_model(), "--backbone=shared", '--training-config={"max_rate": 40}')
    with moefed.torch.Site(cluster.get_site_config(0), create_model) as site:
        site.set_encodings(encoding=encoding, weights_format="f32")
        assert take_step(site, dict(enumerate(torch.zeros(300, 2, 16 * WIDTH)))).encoding == encoding
    new_weights, old_weights = (export_tensors(cluster, it)["stem.weight"] for it in (cluster.close_round(), 0))
    assert float((new_weights - old_weights).std()) == pytest.approx((1 + MOMENTUM) * 0.007, rel=0.04)


@pytest.mark.parametrize("restarts", [False, True])
def test_site_neither_spends_nor_sends_after_epsilon_is_lowered_below_its_spending(start_cluster, restarts):
    cluster, patients = start_cluster(ClinicModel(), "--backbone=shared"), create_patients(300)
    site = moefed.torch.Site(kit := cluster.get_site_config(0), ClinicModel)
    assert take_step(site, patients).max_epsilon == 1.6394
    cluster.close_round()
    kit.write_text(kit.read_text() + "epsilon = 1.0\n")
    if restarts:
        site.close()
        site = moefed.torch.Site(kit, ClinicModel)
    with site:
        receipt = take_step(site, patients)
    assert receipt.status == "withheld" and "too few patients with any budget" in receipt.next_step
    assert read_logged_epsilon(cluster) == 1.6394


def read_logged_epsilon(cluster):
    command = [cluster.binary, "site", "log", "--json", f"--config={cluster.get_site_config(0)}"]
    return json.loads(subprocess.check_output(command))["max_epsilon"]


def test_log_keeps_its_epsilon_when_the_budgets_are_lost(start_cluster):
    cluster = start_cluster(ClinicModel(), "--backbone=shared")
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        take_step(site, create_patients(5))
        (site.client.state_directory / "patient-budgets").unlink()
    assert read_logged_epsilon(cluster) == 1.6394


def measure_steps(start_cluster, factories, loss_factors):
    """Return the norm of the experts' step from version 0, for each model at a site of its own."""
    cluster, norms = start_cluster(ClinicModel(), "--backbone=shared", '--training-config={"max_rate": 1}'), []
    for index, (create_model, factor) in enumerate(zip(factories, loss_factors, strict=True)):
        with moefed.torch.Site(remove_noise(cluster, index), create_model) as site:
            take_step(site, create_patients(50), partial(scale_loss, factor=factor))
        published, base = export_tensors(cluster, cluster.close_round()), export_tensors(cluster, 0)
        norms.append(torch.cat([(published[it] - base[it]).flatten() for it in base if "experts" in it]).norm().item())
        cluster.run_command("model", "revert", "--version=0")
    return norms


def test_step_does_not_depend_on_the_scale_of_the_loss(start_cluster):
    norms = measure_steps(start_cluster, [ClinicModel, ClinicModel], [2**-20, 1])
    assert norms[0] == pytest.approx(norms[1], rel=0.01)


def create_adapted_model(alpha):
    import peft

    options = {"r": 4, "target_modules": r"experts\.\d\.[02]", "modules_to_save": ["stem"]}
    return peft.get_peft_model(ClinicModel(), peft.LoraConfig(lora_alpha=alpha, **options))


def test_step_does_not_depend_on_lora_alpha(start_cluster, monkeypatch):
    monkeypatch.setattr("secrets.randbits", lambda bit_count: 0)
    norms = measure_steps(start_cluster, [partial(create_adapted_model, alpha) for alpha in (1, 64)], [1, 1])
    assert norms[0] == pytest.approx(norms[1], rel=0.01)


def test_receipt_includes_an_evaluation_that_follows_the_step(start_cluster, monkeypatch):
    monkeypatch.setattr("moefed.torch.loop.private.charges.RoundCharges._wait_for_release", lambda _: None)
    cluster = start_cluster(ClinicModel(), "--backbone=shared", "--privacy=differential", has_floors=True)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        training_round = next(site.iterate_rounds())
        training_round.train_patients(patients := create_patients(150), ClinicModel.compute_loss)
        training_round.evaluate_patients(patients, compute_loss_metric, {"loss": (0, 1)})
        receipt = training_round.submit()
    assert receipt.max_epsilon == read_logged_epsilon(cluster)
