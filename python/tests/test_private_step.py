"""The private step and evaluation through a cluster: their values, sensitivity, schedule and timing."""

import json
import subprocess
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from safetensors.torch import save_model
from torch import nn

import moefed
import moefed.torch
from moefed.torch.loop.private import release
from moefed.torch.loop.private.passes import PatientPasses
from moefed.torch.loop.private.step import PrivateStep
from plain_model import WIDTH, export_tensors
from private_sites import (
    ClinicModel,
    compute_expected_deltas,
    create_patients,
    name_metric,
    remove_noise,
    scale_loss,
    take_step,
)
from test_next_study import empty_nodes  # noqa: F401


@pytest.fixture
def model():
    torch.manual_seed(0)
    return ClinicModel()


@pytest.fixture
def cluster(start_cluster, model):
    return start_cluster(model, "--backbone=shared")


def publish_deltas(cluster):
    version = cluster.close_round()
    base, published = export_tensors(cluster, version - 1), export_tensors(cluster, version)
    return {name: published[name] - base[name] for name in base}


def set_training_config(cluster, **config):
    cluster.run_command("settings", "set", "--training-config", json.dumps(config))
    cluster.run_command("round", "pause")
    cluster.run_command("round", "resume")


def test_step_without_noise_is_the_mean_of_the_charged_gradients(cluster, model, monkeypatch):
    patients = create_patients(60)
    set_training_config(cluster, max_rate=1)
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(PrivateStep, "_spool_step", Mock(side_effect=KeyboardInterrupt))
            take_step(site, {"uncharged": torch.ones(2, WIDTH)})
        receipt = take_step(site, patients)
    choices = model.gate(model.stem(torch.cat(list(patients.values())))).topk(2).indices
    assert sum(receipt.selection.tokens.values()) == pytest.approx(choices.numel(), abs=3)
    torch.testing.assert_close(publish_deltas(cluster), compute_expected_deltas(model, patients), rtol=0, atol=2e-4)


def create_wide_model():
    (model := ClinicModel(hidden_width=1024)).stem.requires_grad_(False)
    return model


def test_published_noise_is_what_the_charge_pays_for(start_cluster):
    cluster = start_cluster(create_wide_model(), "--backbone=shared", '--training-config={"max_rate": 0.01}')
    with moefed.torch.Site(cluster.get_site_config(0), create_wide_model) as site:
        receipt = take_step(site, create_patients(1000, 1), partial(scale_loss, factor=1e-9))
    deltas = publish_deltas(cluster)
    noise = torch.cat([deltas[f"experts.{expert}.0.weight"] for expert in receipt.selection.tokens])
    # mu^2 is 2.345 at epsilon 8. The first step has 5 of its 84 units, and its gradient 0.228 x 0.9 of that.
    assert noise.std() * 1000 / (0.01 * 1.6) == pytest.approx((2.345 * 5 / 84 * 0.228 * 0.9) ** -0.5, rel=0.08)
    assert not deltas["stem.weight"].any()
    assert cluster.run_command("status")["site_privacy"]["site-000"]["max_epsilon"] == receipt.max_epsilon == 1.6394
    log = subprocess.check_output([cluster.binary, "site", "log", f"--config={cluster.get_site_config(0)}"], text=True)
    assert "accepted (with noise; epsilon spent: up to 1.6394)" in log


class StatefulModel(ClinicModel):
    """Every way in which one batch can change the next, and a limit on each expert's tokens."""

    def __init__(self):
        super().__init__()
        self.norm, self.call_count, self.last_mean = nn.BatchNorm1d(WIDTH), 0, torch.zeros(WIDTH)
        self.register_buffer("balance", torch.zeros(WIDTH), persistent=False)
        self.offset = nn.Parameter(torch.zeros(WIDTH), requires_grad=False)

    def forward(self, tokens):
        shift = self.norm.running_mean + self.balance + self.offset + self.last_mean + self.call_count
        self.balance, self.last_mean, self.call_count = self.balance + tokens[0], tokens[1], self.call_count + 1
        self.offset.data += tokens[0]
        return super().forward(self.norm(tokens) + shift, capacity=2)


def test_one_patient_moves_the_sums_by_at_most_the_bound(start_cluster, monkeypatch):
    cluster, exact_sums = start_cluster(StatefulModel(), "--backbone=shared"), []
    compute_noisy_sums, measurements = PatientPasses.compute_noisy_sums, []

    def record_sums(passes, charge, measurement, specs):
        """Record the gradient's pass in units of the noise's deviation times mu, and end the step uncharged."""
        if "gradient" not in specs:
            return compute_noisy_sums(passes, charge, measurement, specs)
        chunks = []
        total = Mock(add_values=lambda values: chunks.append(values.copy()), finish=lambda: (b"", 1))
        spy = Mock(costs=charge.costs, start_sum=Mock(return_value=total))
        # The clipping norm follows from the noisy census, which is charged by itself.
        measurements.append(measurement)
        compute_noisy_sums(passes, spy, measurements[0], specs)
        exact_sums.append(np.concatenate(chunks) / 2**30 / (0.228 * charge.costs[0] / 2**32) ** 0.5)
        raise KeyboardInterrupt

    monkeypatch.setattr(PatientPasses, "compute_noisy_sums", record_sums)
    cohort, records = create_patients(40, 6), torch.randn(500, WIDTH)
    with moefed.torch.Site(remove_noise(cluster), StatefulModel) as site:
        for added in ({}, *({"added": it} for it in (records[:2], records, 1e6 * records, torch.nan * records))):
            with pytest.raises(KeyboardInterrupt):
                take_step(site, added | cohort)
    distances = [np.linalg.norm(values - exact_sums[0]) for values in exact_sums[1:]]
    assert 0.99 < max(distances) <= 1


def create_planted_model():
    (model := ClinicModel()).stem.planted = nn.Parameter(torch.zeros(5000))
    return model


def compute_planted_loss(model, index):
    return 1e-9 * model.experts[0](torch.ones(1, WIDTH)).sum() - model.stem.planted[index]


@pytest.mark.parametrize("has_noise", [True, False])
def test_membership_of_planted_records_shows_only_as_far_as_epsilon_allows(start_cluster, has_noise):
    """Each planted record puts its whole gradient on its own weight, which is the best case for the test."""
    torch.manual_seed(0)
    cluster = start_cluster(create_planted_model(), "--backbone=shared", '--training-config={"budget_share": 1}')
    member_count, kit = 150, cluster.get_site_config(0) if has_noise else remove_noise(cluster)
    with moefed.torch.Site(kit, create_planted_model) as site:
        for _ in range(40 if has_noise else 1):
            receipt = take_step(site, {index: index for index in range(member_count)}, compute_planted_loss)
            version = cluster.close_round()
    members, others = export_tensors(cluster, version)["stem.planted"].tensor_split([member_count])
    power, mu = (members > others.quantile(0.99)).float().mean(), members.mean() / others.std()
    if has_noise:
        # Epsilon 8 allows a mu of 1.53 and a power of 0.21. Their standard errors here are 0.083 and 0.037.
        assert receipt.max_epsilon == 8 and 1 < mu < 1.53 + 0.3 and power < 0.21 + 0.14
    else:
        assert power == 1


def compute_outputs(model, records):
    return model(records)


def compute_detached_loss(model, records):
    return model.compute_loss(records).detach()


def test_invalid_arguments_are_refused_without_a_charge(cluster):
    patients = create_patients(5, 4)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        for invalid_patients, compute_loss, expected in (
            (list(patients.values()), ClinicModel.compute_loss, "expected a mapping"),
            ({7: None, "7": None}, ClinicModel.compute_loss, "two keys for one identifier"),
            (patients, compute_outputs, "expected a tensor with one element"),
            (patients, compute_detached_loss, "compute_loss has no gradient"),
        ):
            with pytest.raises(moefed.InvalidInputError, match=expected):
                take_step(site, invalid_patients, compute_loss)
        assert take_step(site, patients).max_epsilon == 1.6394


def test_campaigns_spend_their_shares_through_restarts_and_reverts_and_then_idle(cluster, model, monkeypatch):
    # Pure noise would pass for a cohort in one of 160 runs.
    monkeypatch.setattr("moefed.torch.loop.private.estimates.MIN_COUNT_DEVIATIONS", 5)
    # The noisy count must decide the second campaign, for which half of each budget is left.
    monkeypatch.setattr("moefed.torch.loop.private.step.AMPLE_BUDGET_SHARE", 0.6)

    def run_steps(step_count, patients):
        with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
            for _ in range(step_count):
                if (receipt := take_step(site, patients)).is_acknowledged:
                    cluster.close_round()
        return receipt.max_epsilon or receipt.next_step

    patients = create_patients(3)
    run_steps(5, patients)
    cluster.run_command("model", "revert", "--version=2")
    assert run_steps(35, patients) == 5.3519
    assert "campaign has no step" in run_steps(1, patients)
    set_training_config(cluster, campaign=1, budget_share=7)
    assert "budget_share in training_config is 7" in run_steps(1, patients)
    set_training_config(cluster, campaign=1)
    assert "Too few patients have any budget left" in run_steps(1, patients)
    set_training_config(cluster, campaign=2)
    assert run_steps(1, create_patients(300)) > 5.5


def test_campaign_is_skipped_after_one_that_spent_the_whole_budget(cluster, model, monkeypatch):
    monkeypatch.setattr("moefed.torch.loop.private.estimates.MIN_COUNT_DEVIATIONS", 5)
    patients = create_patients(3)
    set_training_config(cluster, budget_share=1)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        while (receipt := take_step(site, patients)).is_acknowledged:
            cluster.close_round()
    assert "campaign has no step" in receipt.next_step
    set_training_config(cluster, campaign=1)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        assert "Too few patients have any budget left" in take_step(site, patients).next_step


def test_revert_discards_the_momentum_and_a_late_quantized_step_is_deferred(cluster, model):
    patients, policy = create_patients(60), moefed.torch.UploadPolicy(encoding="quantized", max_experts=2)
    set_training_config(cluster, max_rate=1)
    expected = compute_expected_deltas(model, patients)
    with (
        moefed.torch.Site(remove_noise(cluster), ClinicModel) as site,
        moefed.torch.Site(cluster.get_site_config(1), ClinicModel, policy, weights_format="quantized") as late_site,
    ):
        take_step(site, patients)
        cluster.close_round()
        cluster.run_command("model", "revert", "--version=0")
        late_round = next(late_site.iterate_rounds())
        take_step(site, patients)
        torch.testing.assert_close(publish_deltas(cluster), expected, rtol=0, atol=2e-4)
        late_round.train_patients(create_patients(400), ClinicModel.compute_loss)
        receipt = late_round.submit()
    assert (receipt.status, receipt.encoding, len(receipt.selection.tokens)) == ("deferred", "quantized", 2)


def test_restore_and_next_study_refund_nothing(cluster, model, empty_nodes, tmp_path):  # noqa: F811
    def join_round(create_model):
        with moefed.torch.Site(cluster.get_site_config(0), create_model) as site:
            return take_step(site, create_patients(150)).max_epsilon

    cluster.run_command("backup", "create", tmp_path / "first")
    assert join_round(ClinicModel) == 1.6394
    empty_nodes()
    cluster.run_command("backup", "restore", tmp_path / "first")
    cluster.run_command("backup", "confirm")
    assert join_round(ClinicModel) == 1.8022
    cluster.run_command("study", "finish")
    cluster.run_command("backup", "create", tmp_path / "last")
    save_model(ClinicModel(hidden_width=5), tmp_path / "next.safetensors")
    empty_nodes()
    cluster.run_command(
        "study", "start", f"--after={tmp_path}/last", f"--model={tmp_path}/next.safetensors", "--backbone=shared"
    )
    assert cluster.run_command("status")["site_privacy"]["site-000"]["charge_count"] == 2
    assert join_round(partial(ClinicModel, hidden_width=5)) > 1.9, (
        "a new campaign's first step costs five times a later one"
    )


def test_step_is_damped_along_the_mean_of_uncentered_inputs(cluster, model):
    patients = {name: records + 10 for name, records in create_patients(60).items()}
    set_training_config(cluster, max_rate=1)
    with moefed.torch.Site(remove_noise(cluster), ClinicModel) as site:
        name = f"experts.{min(take_step(site, patients).selection.tokens)}.0.weight"
    deltas, undamped_deltas = publish_deltas(cluster)[name], compute_expected_deltas(model, patients)[name]
    mean_input = model.stem(torch.cat(list(patients.values()))).mean(0)
    assert 0.01 < (deltas @ mean_input).norm() / (undamped_deltas @ mean_input).norm() < 0.05


def test_reserved_experts_are_sent_by_their_site_alone(cluster, model):
    cluster.run_command("experts", "reserve", "2,3", "--sites=site-001")
    set_training_config(cluster)
    for index, expected in enumerate(({0, 1}, {2, 3})):
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            receipt = take_step(site, create_patients(400))
        assert (receipt.status, set(receipt.selection.tokens)) == ("accepted", expected)


def create_transformer(has_adapters):
    import peft
    import transformers

    sizes = {"hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.MixtralConfig(
        vocab_size=32, num_hidden_layers=2, num_local_experts=4, initializer_range=0.2, **sizes
    )
    model, parameters = transformers.MixtralForCausalLM(config), ["experts.gate_up_proj", "experts.down_proj"]
    if not has_adapters:
        return model
    return peft.get_peft_model(
        model, peft.LoraConfig(r=4, lora_alpha=64, target_modules=[], target_parameters=parameters)
    )


def compute_language_loss(model, tokens):
    return model(tokens, labels=tokens).loss


@pytest.mark.parametrize("has_adapters", [False, True])
def test_step_lowers_the_loss_of_a_transformer_with_two_layers(start_cluster, tmp_path, has_adapters):
    (model := create_transformer(has_adapters=False)).save_pretrained(tmp_path / "initial")
    cluster = start_cluster(
        tmp_path / "initial", "--preset=mixtral", "--backbone=frozen", '--training-config={"max_rate": 0.2}'
    )
    notes, policy = torch.randint(8, (20, 1, 12)), moefed.torch.UploadPolicy(max_experts=6)
    initial_loss = compute_language_loss(model, notes[:, 0]).item()
    with moefed.torch.Site(remove_noise(cluster), partial(create_transformer, has_adapters), policy) as site:
        assert len(take_step(site, dict(enumerate(notes)), compute_language_loss).selection.tokens) == 6
        site.load_latest(cluster.close_round())
        site.copy_weights(model := create_transformer(has_adapters))
    assert compute_language_loss(model, notes[:, 0]).item() < initial_loss - 0.01


def test_metrics_are_clamped_and_charged_once(cluster, model):
    patients, bounds = dict(enumerate([0.25] * 3000 + [1e9] * 999 + [torch.nan])), {"error": (0, 1)}
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        means = next(site.iterate_rounds()).evaluate_patients(patients, name_metric, bounds)
    with moefed.torch.Site(cluster.get_site_config(0), ClinicModel) as site:
        site.load_latest()
        assert site.evaluate_patients(patients, name_metric, bounds) == means
        assert site.client.list_metrics()[0].values == means
    assert 0 < abs(means["error"] - 0.437375) < 0.006
    assert cluster.run_command("status")["site_privacy"]["site-000"]["max_epsilon"] == 0.6878


def test_differential_site_sends_nothing_until_a_time_that_the_passes_do_not_affect(start_cluster, model, monkeypatch):
    cluster = start_cluster(model, "--backbone=shared", "--privacy=differential", has_floors=True, site_count=3)
    clock, release_times = Mock(monotonic=Mock(return_value=0.0)), []
    monkeypatch.setattr(release, "time", clock)
    monkeypatch.setattr(release, "CLOSE_CHECK_SECONDS", 1e9)

    def record_release(seconds):
        clock.monotonic.return_value += seconds
        release_times.append(clock.monotonic())
        status = cluster.run_command("status")
        assert (status["site_privacy"][site.client.name]["charge_count"], status["pending_count"]) == (0, 0)
        assert not any(evaluation.values for evaluation in site.client.list_metrics())

    class SlowPatients(dict):
        def __getitem__(self, identifier):
            clock.monotonic.return_value += pass_seconds
            return 0

    clock.sleep = record_release
    for index, pass_seconds in enumerate((1, 800, 1000)):  # noqa: B007
        clock.monotonic.return_value = 0.0
        with moefed.torch.Site(cluster.get_site_config(index), ClinicModel) as site:
            training_round = next(site.iterate_rounds())
            training_round.evaluate_patients(SlowPatients(held_out=0), name_metric, {"error": (0, 1)})
            training_round.train_patients(create_patients(5), ClinicModel.compute_loss)
            assert training_round.submit().status == "accepted"
            assert site.client.list_metrics()[0].values
    assert release_times == pytest.approx([898, 898, 1798], abs=100)
