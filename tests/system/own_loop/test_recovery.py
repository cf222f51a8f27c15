"""A NaN, a revert or a changed setting costs one round at most."""

import copy
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import moefed.torch
from system.harness import run_command
from system.harness.models import MixtureClassifier, take_step
from system.own_loop.study import PUBLIC, Cohort, Study, add_expert_adapters, assert_same_weights, submit_round


def create_nan_cohort():
    cohort = Cohort(batch_size=256)
    cohort.features[0, 0] = torch.nan
    return cohort


def assert_only_first_round_is_skipped(study, model, train_round):
    with study.open_site(model) as site:
        statuses = []
        for cohort, training_round in zip(
            [create_nan_cohort(), Cohort(), Cohort()], site.iterate_rounds(), strict=False
        ):
            train_round(cohort, training_round)
            statuses.append(training_round.submit().status)
    assert statuses[0] == "skipped"
    assert set(statuses[1:]) <= {"accepted", "deferred"}


def test_nan_in_the_round_that_adds_an_adapter_costs_one_round():
    def train_round(cohort, training_round):
        if not optimizers:
            optimizers.append(torch.optim.AdamW(add_expert_adapters(model).parameters(), lr=1e-3))
        cohort.train_model(model, training_round, optimizer=optimizers[0])

    model, optimizers = MixtureClassifier(), []
    assert_only_first_round_is_skipped(Study(model, round_duration="8s"), model, train_round)


def test_nan_on_a_worker_thread_costs_one_round():
    def train_round(cohort, training_round):
        executor.submit(cohort.train_model, model, training_round, optimizer=optimizer).result()

    optimizer = torch.optim.AdamW((model := MixtureClassifier()).parameters(), lr=1e-3)
    with ThreadPoolExecutor(1) as executor:
        assert_only_first_round_is_skipped(Study(model, round_duration="8s"), model, train_round)


def test_nan_in_optimizers_that_step_in_gradient_hooks_costs_one_round():
    """On a GPU, autograd runs the hooks on its own thread."""

    def step_optimizer(parameter):
        optimizers[parameter].step()
        optimizers[parameter].zero_grad()

    def train_round(cohort, training_round):
        executor.submit(cohort.compute_loss(model, cohort.batches[0]).backward).result()

    model = MixtureClassifier()
    optimizers = {parameter: torch.optim.Adam([parameter]) for parameter in model.parameters()}
    for parameter in model.parameters():
        parameter.register_post_accumulate_grad_hook(step_optimizer)
    with ThreadPoolExecutor(1) as executor:
        assert_only_first_round_is_skipped(Study(model, PUBLIC, round_duration="4s"), model, train_round)


@pytest.mark.parametrize("has_optimizer", [True, False])
def test_skipped_round_leaves_no_nan_in_a_new_adapter(has_optimizer):
    study, cohort = Study(model := MixtureClassifier(), backbone="frozen"), create_nan_cohort()
    with study.open_site(model) as site:
        training_round = next(site.iterate_rounds())
        add_expert_adapters(model)
        if has_optimizer:
            take_step(
                torch.optim.Adam(model.parameters()), cohort.compute_loss(model, cohort.batches[0], training_round)
            )
        else:
            training_round.create_writer(lambda: None)
            cohort.compute_loss(model, cohort.batches[0], training_round).backward()
            for parameter in filter(lambda parameter: parameter.grad is not None, model.parameters()):
                parameter.data -= 0.1 * parameter.grad
        assert training_round.submit().status == "skipped"
        if not has_optimizer:
            next(site.iterate_rounds())
    assert not any(tensor.isnan().any() for name, tensor in model.named_parameters() if "lora_" in name)


def test_skipped_round_leaves_no_nan_in_saved_local_state():
    layout = 'format = 1\nbackbone = "shared"\n[[rule]]\npattern = "head.*"\nrole = "local"\n'
    study, saved_states, statuses = Study(MixtureClassifier(), layout=layout), [], []
    for cohort in [Cohort(), create_nan_cohort(), Cohort(), Cohort()]:
        optimizer = torch.optim.Adam((model := MixtureClassifier()).parameters(), lr=0.001)
        for target, state in zip([model.head, optimizer], saved_states, strict=False):
            target.load_state_dict(state)
        with study.open_round(model, keep_local=bool(saved_states)) as training_round:
            cohort.train_model(model, training_round, optimizer=optimizer)
            statuses.append(training_round.submit().status)
        saved_states = [model.head.state_dict(), optimizer.state_dict()]
        if statuses[-1] == "accepted":
            study.cluster.close_round()
    assert statuses == ["accepted", "skipped", "accepted", "accepted"]


def test_statistic_beyond_the_limit_skips_the_round():
    model, cohort = MixtureClassifier(), Cohort()
    model.encoder, cohort.features[77, 3] = nn.Sequential(nn.BatchNorm1d(16), model.encoder), 99_999_999
    assert submit_round(Study(model), model, cohort).status == "skipped"


def test_limit_that_is_lowered_during_the_round_skips_it():
    study = Study(model := MixtureClassifier(), PUBLIC, round_duration="60s")
    with study.open_round(model) as training_round:
        study.cluster.run_command("settings", "set", "--max-abs-delta=0.001")
        Cohort().train_model(model)
        assert training_round.submit().status == "skipped"


def test_longer_round_duration_does_not_skip_the_open_round():
    study = Study(model := MixtureClassifier(), PUBLIC, round_duration="40s")
    with study.open_site(model) as site:
        study.cluster.run_command("settings", "set", "--round-duration=160s")
        remaining_seconds, start_time = site.client.get_round().remaining_seconds, time.monotonic()
        next(site.iterate_rounds())
        assert time.monotonic() - start_time < remaining_seconds / 2


@pytest.mark.parametrize("lifetime", ["reloaded_optimizer", "new_optimizer", "new_site"])
def test_saved_optimizer_state_does_not_outlast_a_revert(lifetime):
    """Round 2 is harmful and inflates Adam's averages. After the revert, the training must equal that of round 1."""

    def iterate_rounds():
        for round_count in [2, 1] if lifetime == "new_site" else [3]:
            with study.open_site(model) as site:
                yield from site.iterate_rounds(round_count)

    study, cohort, deltas = Study(model := MixtureClassifier()), Cohort(), []
    optimizer = torch.optim.Adam(model.parameters(), lr=0.001)
    state = optimizer.state_dict()
    for training_round, loss_scale in zip(iterate_rounds(), [1, -1000, 1], strict=True):
        if lifetime != "reloaded_optimizer":
            optimizer = torch.optim.Adam(model.parameters(), lr=0.001)
        optimizer.load_state_dict(state)
        for rows in cohort.batches:
            take_step(optimizer, loss_scale * cohort.compute_loss(model, rows, training_round))
        assert training_round.submit().is_acknowledged
        state = copy.deepcopy(optimizer.state_dict())
        deltas.append(study.publish_deltas())
        if loss_scale < 0:
            study.cluster.run_command("model", "revert", "--version", 0)
    assert_same_weights(deltas[2], deltas[0])


def test_sparse_momentum_from_before_the_site_is_usable():
    model, cohort = MixtureClassifier(), Cohort()
    model.encoder, cohort.features = nn.Embedding(6, 32, sparse=True), torch.arange(1024) % 6
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
    cohort.train_model(model, batches=cohort.batches[:1], optimizer=optimizer)
    with Study(model).open_round(model) as training_round:
        cohort.train_model(model, training_round, optimizer=optimizer)
        assert training_round.submit().is_acknowledged


def run_deferred_site():
    """Site 1 submits after each round has closed. An empty round does not close, so site 0 waits for its marker."""
    model, is_slow = MixtureClassifier(), os.environ["MOEFED_SITE_INDEX"] == "1"
    with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], model) as site:
        for training_round in site.iterate_rounds():
            Cohort().train_model(model)
            marker_path = Path(f"ready-{training_round.base_version}")
            if is_slow:
                marker_path.touch()
                site.client.get_round(min_version=training_round.base_version + 1)
            while not marker_path.exists():
                time.sleep(0.05)
            print(f"base {training_round.base_version}: {training_round.submit().status}")
        site.report_metrics({"loss": 1.0}, version=site.load_latest(), record_count=100)


def test_run_ends_the_loop_of_a_site_that_is_deferred_twice(tmp_path):
    save_file(MixtureClassifier().state_dict(), tmp_path / "model.safetensors")
    options = "--model=model.safetensors --backbone=shared --sites=2 --public-data --rounds=2 --round-duration=10s"
    site_command = [sys.executable, "-c", f"import {__name__} as module; module.run_deferred_site()"]
    result = run_command(
        *["run", *options.split(), "--exit-timeout=20s", "--json", "--", *site_command],
        directory=tmp_path,
        check=True,
        timeout=300,
        environment={"PYTHONPATH": str(Path(__file__).parents[2])},
    )
    assert result.stderr.count(": deferred") == 2
    assert result.json["metrics"]["versions"][0]["means"]["loss"]["site_count"] == 2
