"""A restarted round begins at its base. A checkpoint of another process is refused."""

import pytest
import torch
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import moefed.torch
from system.harness.local_cluster import read_version
from system.harness.models import MixtureClassifier, copy_state
from system.own_loop.study import (
    PUBLIC,
    BranchClassifier,
    Cohort,
    Study,
    add_expert_adapters,
    assert_same_weights,
    count_tokens,
    kill_process,
    record_routing_manually,
    run_killed_process,
    select_trainable,
    submit_round,
)
from system.own_loop.test_named_rows import NAMED_BRANCH, assert_only_branch_is_withheld, create_image_case

KILLED_STEP = 5


def load_state(model, optimizer, checkpoints, train_batches):
    model.load_state_dict(checkpoints[KILLED_STEP][0])
    train_batches(slice(KILLED_STEP + 1, None))


def assign_state(model, optimizer, checkpoints, train_batches):
    model.load_state_dict(checkpoints[KILLED_STEP][0], assign=True)
    train_batches(slice(KILLED_STEP + 1, None))


def load_distributed_state(model, optimizer, checkpoints, train_batches):
    """`set_state_dict` first takes a step with a learning rate of 0."""
    state, optimizer_state = checkpoints[KILLED_STEP]
    set_state_dict(model, optimizer, model_state_dict=state, optim_state_dict=optimizer_state)
    train_batches(slice(KILLED_STEP + 1, None))


def load_state_after_warm_up(model, optimizer, checkpoints, train_batches):
    train_batches(slice(1))
    load_state(model, optimizer, checkpoints, train_batches)


def load_last_step(model, optimizer, checkpoints, train_batches):
    model.load_state_dict(checkpoints[-1][0])


def load_best_step_at_end(model, optimizer, checkpoints, train_batches):
    train_batches(slice(1, None))
    model.load_state_dict(checkpoints[0][0])


RESUMPTIONS = [
    load_state,
    assign_state,
    load_distributed_state,
    load_state_after_warm_up,
    load_last_step,
    load_best_step_at_end,
]


def run_killed_round(study, model, cohort, prepare_step=lambda step: None, **site_keywords):
    """Trains a whole round in a process that is killed before `submit`, and returns the checkpoint of each step."""

    def train_round():
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        with study.open_round(model, **site_keywords) as training_round:
            for step, rows in enumerate(cohort.batches):
                prepare_step(step)
                cohort.train_model(model, training_round, [rows], optimizer)
                torch.save((copy_state(model), get_state_dict(model, optimizer)[1]), f"{path}-{step}")
            kill_process()

    path = study.cluster.directory / "checkpoint"
    run_killed_process(train_round)
    return [torch.load(f"{path}-{step}") for step in range(len(cohort.batches))]


def expect_refused_resumption(study, model, cohort, checkpoints, resume=load_state, **site_keywords):
    with study.expect_write_refusal(), study.open_round(model, **site_keywords) as training_round:
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        resume(
            model,
            optimizer,
            checkpoints,
            lambda steps: cohort.train_model(model, training_round, cohort.batches[steps]),
        )
        training_round.submit()


@pytest.mark.parametrize("resume", RESUMPTIONS)
def test_checkpoint_is_refused_and_the_repeated_round_withholds_its_rare_branch(resume):
    model, cohort = create_image_case(blank_value=-0.5)
    study, initial, expected = Study(model), copy_state(model), cohort.train_plain_copy(model)
    checkpoints = run_killed_round(study, model, cohort, shared=NAMED_BRANCH)
    expect_refused_resumption(study, model, cohort, checkpoints, resume, shared=NAMED_BRANCH)
    assert count_tokens(submit_round(study, model, cohort, shared=NAMED_BRANCH)) == 2 * cohort.row_count
    assert_only_branch_is_withheld(study.publish_version(), initial, expected)


@pytest.mark.parametrize("resume", [load_state, load_last_step, load_best_step_at_end])
@pytest.mark.parametrize("phases", [("head", ""), ("", "experts"), ("gate", "")], ids=str)
def test_checkpoint_of_a_round_with_phases_is_refused(phases, resume):
    """Each phase trains the parameters with one prefix."""
    study, cohort = Study(model := MixtureClassifier(), PUBLIC), Cohort()
    checkpoints = run_killed_round(study, model, cohort, lambda step: select_trainable(model, phases[step >= 2]))
    select_trainable(model, phases[1])
    expect_refused_resumption(study, model, cohort, checkpoints, resume)


@pytest.mark.parametrize("resume", [load_state, assign_state])
def test_checkpoint_of_a_closed_round_is_refused(resume):
    study, cohort = Study(model := MixtureClassifier(), site_count=2), Cohort()
    checkpoints = run_killed_round(study, model, cohort)
    submit_round(study, other_model := MixtureClassifier(), Cohort(seed=1), site_index=1)
    other_model.load_state_dict(study.publish_version())
    expect_refused_resumption(study, model, cohort, checkpoints, resume)
    submit_round(study, model, cohort)
    assert_same_weights(study.publish_version(), cohort.train_plain_copy(other_model))


@pytest.mark.parametrize("closes_round", [False, True])
def test_adapter_checkpoint_is_refused(closes_round):
    study, cohort = Study(model := MixtureClassifier(), backbone="frozen"), Cohort()
    checkpoints = run_killed_round(study, model := add_expert_adapters(model), cohort)
    if closes_round:
        submit_round(study, model, cohort)
        study.cluster.close_round()
    with study.expect_write_refusal(), study.open_round(model) as training_round:
        cohort.train_model(model, training_round)
        model.load_state_dict({key: value for key, value in checkpoints[-1][0].items() if "lora_" in key}, strict=False)
        training_round.submit()


@pytest.mark.parametrize("routing", ["hooks", "manual"])
def test_model_that_holds_its_checkpoint_repeats_the_round_from_the_base(routing):
    model = BranchClassifier(torch.nn.Linear(32, 32), lambda layer, hidden: hidden * layer(torch.ones_like(hidden)))
    study, cohort = Study(model), Cohort()
    expected = cohort.train_plain_copy(model)
    model.load_state_dict(run_killed_round(study, model, cohort)[KILLED_STEP][0])
    with study.open_site(model, routing=routing) as site:
        if routing == "manual":
            record_routing_manually(site, model)
        cohort.train_model(model, training_round := next(site.iterate_rounds()))
        assert count_tokens(training_round.submit()) == 2 * cohort.row_count
    assert_same_weights(study.publish_version(), expected)


def start_slow_link_study():
    """Returns a paused study at version 1, whose site 0 holds version 0. Site 1 has trained experts 0 to 5."""
    study = Study(create_wide_model(), PUBLIC, site_count=2, round_duration="20s")
    study.cluster.run_command("round", "pause")

    def download_version():
        with study.open_site(create_wide_model()) as site:
            site.load_latest()
        submit_round(study, create_wide_model(), Cohort(seed=1), site_index=1, working_set=range(6))
        kill_process()

    run_killed_process(download_version)
    study.cluster.close_round()
    return study


def create_wide_model():
    return MixtureClassifier(width=180, expert_count=8)


def test_restart_on_a_faster_link_keeps_the_working_set():
    study, model, cohort = start_slow_link_study(), create_wide_model(), Cohort()
    run_killed_round(study, model, cohort, max_downlink_mbps=3)
    assert sorted(submit_round(study, model, cohort).selection.tokens) == list(range(8))


@pytest.mark.parametrize(
    "site_keywords",
    [
        {"weights_format": "quantized"},
        {"weights_format": "auto", "max_downlink_mbps": 3, "working_set": [0, 1]},
        {"weights_format": "f32", "max_downlink_mbps": 1},
    ],
    ids=["quantized", "automatic_format", "partial_download"],
)
def test_restart_with_other_downloads_publishes_only_its_own_training(site_keywords):
    study, model, cohort = start_slow_link_study(), create_wide_model(), Cohort()
    site_keywords["policy"] = moefed.torch.UploadPolicy(encoding="lossless")
    checkpoints = run_killed_round(study, model, cohort, **site_keywords)
    expect_refused_resumption(study, model, cohort, checkpoints, **site_keywords)
    with study.open_round(model, **site_keywords) as training_round:
        loaded = copy_state(model)
        cohort.train_model(model, training_round)
        sent_experts = training_round.submit().selection.tokens
    assert sent_experts
    base, published = read_version(study.cluster, 1), study.publish_version()
    for name in [f"experts.{expert}.0.weight" for expert in range(8)]:
        training = (model.state_dict()[name] - loaded[name]) * (int(name.split(".")[1]) in sent_experts)
        assert_same_weights(published, {name: base[name] + training})
