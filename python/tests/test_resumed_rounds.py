"""A run that restores a checkpoint of its own round continues that training."""

import copy
from contextlib import nullcontext

import pytest
import torch
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import moefed.torch
from plain_model import EXPERT_COUNT, WIDTH, create_batch, create_plain_model, export_tensors, run_training_step

ALL_EXPERTS = list(range(EXPERT_COUNT))


def publish_version(cluster):
    with moefed.torch.Site(cluster.get_site_config(1), model := create_plain_model(seed=2)) as site:
        training_round = next(site.iterate_rounds())
        training_round.load_experts()
        run_training_step(model, ALL_EXPERTS * 2 + [0, 1])
        training_round.submit()
    return cluster.close_round()


def expect_outdated_copy():
    return pytest.raises(moefed.InvalidInputError, match="moved back")


@pytest.mark.parametrize("restores_initial_weights", [False, True])
def test_retry_with_the_same_model_is_refused_only_for_an_outdated_copy(cluster, model, restores_initial_weights):
    checkpoint = copy.deepcopy(model.state_dict()) if restores_initial_weights else None
    for _ in range(3):
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            if checkpoint is not None:
                model.load_state_dict(checkpoint)
            run_training_step(model, ALL_EXPERTS)
            checkpoint = copy.deepcopy(model.state_dict())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model.load_state_dict(checkpoint)
        run_training_step(model, ALL_EXPERTS)
        with expect_outdated_copy() if restores_initial_weights else nullcontext():
            assert training_round.submit().selection.tokens == dict.fromkeys(ALL_EXPERTS, 4)


PB9B = pytest.mark.xfail(strict=True, raises=moefed.InvalidInputError, reason="PB9b: the logged step is not found")


@pytest.mark.parametrize("optimized_prefix", ["", pytest.param("experts.", marks=PB9B)])
def test_retry_with_the_same_model_is_accepted_with_any_optimized_parameters(cluster, model, optimized_prefix):
    checkpoint = None
    for _ in range(2):
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            model.load_state_dict(checkpoint or {}, strict=False)
            parameters = [it for name, it in model.named_parameters() if name.startswith(optimized_prefix)]
            model.zero_grad()
            model(*create_batch(ALL_EXPERTS)).sin().sum().backward()
            torch.optim.SGD(parameters, lr=0.1).step()
            assert checkpoint is None or training_round.submit().is_acknowledged
            checkpoint = copy.deepcopy(model.state_dict())


def test_checkpoint_that_the_model_held_is_outdated_in_the_next_round(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        next(site.iterate_rounds())
        run_training_step(model, ALL_EXPERTS)
    checkpoint = copy.deepcopy(model.state_dict())
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(2):
            model.load_state_dict(checkpoint)
            run_training_step(model, ALL_EXPERTS)
            with expect_outdated_copy() if training_round.base_version else nullcontext():
                training_round.submit()
                publish_version(cluster)


def test_load_experts_keeps_a_resumed_checkpoint(cluster):
    checkpoint, reference = None, create_plain_model(seed=0)
    for seed in (1, 3):
        with moefed.torch.Site(cluster.get_site_config(0), model := create_plain_model(seed), working_set=[0]) as site:
            training_round = next(site.iterate_rounds())
            if is_resumed := checkpoint is not None:
                model.load_state_dict(checkpoint)
            training_round.load_experts()
            for trained in (model, reference):
                run_training_step(trained, ALL_EXPERTS)
            checkpoint = copy.deepcopy(model.state_dict())
            receipt = training_round.submit() if is_resumed else None
    assert receipt.selection.tokens == dict.fromkeys(ALL_EXPERTS, 2)
    published = export_tensors(cluster, cluster.close_round())
    torch.testing.assert_close(published, reference.state_dict(), rtol=0, atol=1e-6)


def test_load_experts_replaces_the_outdated_experts_of_a_resumed_checkpoint(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), create_plain_model(seed=3)) as site:
        site.load_latest()
    expected = export_tensors(cluster, publish_version(cluster))
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0]) as site:
        next(site.iterate_rounds()).load_experts([1])
        run_training_step(model, ALL_EXPERTS)
    checkpoint, model = model.state_dict(), create_plain_model(seed=4)
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0]) as site:
        training_round = next(site.iterate_rounds())
        model.load_state_dict(checkpoint)
        training_round.load_experts([1, 2])
    assert torch.equal(model.experts[1][0].weight, checkpoint["experts.1.0.weight"])
    assert torch.equal(model.experts[2][0].weight, expected["experts.2.0.weight"])


@pytest.mark.parametrize(("changed_expert", "is_refused"), [(0, True), (1, False)])
def test_load_experts_hides_no_change_from_report_metrics(cluster, model, changed_expert, is_refused):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0]) as site:
        training_round = next(site.iterate_rounds())
        model.experts[changed_expert][0].weight.data.mul_(2)
        training_round.load_experts()
        with pytest.raises(moefed.InvalidInputError, match="has been trained") if is_refused else nullcontext():
            training_round.report_metrics({"loss": 1}, record_count=99)
        assert site.report_metrics({"loss": 1}, version=site.load_latest(), record_count=99) == "accepted"


def resume_round(cluster, checkpoint=None, is_assigned=False, **options):
    """Return an open site, its round and its model, which holds the tensors of `checkpoint`."""
    site = moefed.torch.Site(cluster.get_site_config(0), model := create_plain_model(seed=3), **options)
    training_round = next(site.iterate_rounds())
    model.load_state_dict(checkpoint or {}, strict=False, assign=is_assigned)
    return site, training_round, model


def train_checkpoint(cluster, checkpoint=None, **options):
    site, _, model = resume_round(cluster, checkpoint, **options)
    with site:
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for _ in range(8):
            optimizer.zero_grad()
            model(*create_batch(ALL_EXPERTS)).sin().sum().backward()
            optimizer.step()
    return model.state_dict()


@pytest.mark.parametrize("restored_prefix", ["", "gate."])
@pytest.mark.parametrize("restart_count", [1, 2])
def test_checkpoint_of_an_unsubmitted_round_is_refused_in_the_next(cluster, restored_prefix, restart_count):
    checkpoint = {name: it for name, it in train_checkpoint(cluster).items() if name.startswith(restored_prefix)}
    publish_version(cluster)
    for _ in range(restart_count - 1):
        checkpoint = train_checkpoint(cluster, checkpoint)
    site, training_round, model = resume_round(cluster, checkpoint)
    with site:
        run_training_step(model, ALL_EXPERTS)
        with pytest.raises(moefed.InvalidInputError, match="restore no checkpoint from an earlier round"):
            training_round.submit()
        training_round = next(site.iterate_rounds())
        run_training_step(model, ALL_EXPERTS)
        assert training_round.submit().is_acknowledged


@pytest.mark.parametrize("is_round_closed", [False, True])
def test_optimizer_initialization_of_a_distributed_checkpoint_is_no_step(cluster, is_round_closed):
    checkpoint = train_checkpoint(cluster)
    if is_round_closed:
        publish_version(cluster)
    site, training_round, model = resume_round(cluster)
    with site:
        _, state = get_state_dict(model, optimizer := torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9))
        set_state_dict(model, optimizer, model_state_dict=checkpoint, optim_state_dict=state)
        run_training_step(model, ALL_EXPERTS)
        with pytest.raises(moefed.InvalidInputError, match="nothing was sent") if is_round_closed else nullcontext():
            assert training_round.submit().selection.tokens == dict.fromkeys(ALL_EXPERTS, 9)


def test_load_experts_hides_no_checkpoint_of_an_earlier_round(cluster):
    checkpoint = train_checkpoint(cluster)
    publish_version(cluster)
    site, training_round, _ = resume_round(cluster, checkpoint, working_set=[0])
    with site, pytest.raises(moefed.InvalidInputError, match="restore no checkpoint from an earlier round"):
        training_round.load_experts()


@pytest.mark.parametrize("working_set", [None, ALL_EXPERTS])
def test_checkpoint_of_a_smaller_working_set_keeps_that_set_or_is_refused(cluster, working_set):
    resume_round(cluster)[0].close()
    publish_version(cluster)
    checkpoint = train_checkpoint(cluster, working_set=[0, 1])
    site, training_round, model = resume_round(cluster, checkpoint, working_set=working_set)
    with site:
        run_training_step(model, ALL_EXPERTS)
        with pytest.raises(moefed.InvalidInputError, match="nothing was sent") if working_set else nullcontext():
            assert training_round.submit().selection.tokens == {0: 9, 1: 9}


@pytest.mark.parametrize("weights_format", ["auto", "f32"])
def test_restart_after_a_quantized_download_keeps_the_working_set(cluster, weights_format):
    resume_round(cluster)[0].close()
    with moefed.torch.Site(cluster.get_site_config(1), model := create_plain_model(seed=2)) as site:
        training_round = next(site.iterate_rounds())
        run_training_step(model, [0, 1])
        training_round.submit()
    cluster.close_round()
    checkpoint = train_checkpoint(cluster, weights_format="quantized")
    is_automatic = weights_format == "auto"
    site, training_round, model = resume_round(cluster, is_automatic and checkpoint, weights_format=weights_format)
    with site:
        run_training_step(model, ALL_EXPERTS)
        receipt = training_round.submit()
    assert receipt.selection.tokens == dict.fromkeys(ALL_EXPERTS, 9 if is_automatic else 1)
    assert receipt.weights_format == ("quantized" if is_automatic else "f32")
    cluster.close_round()
    site, training_round, _ = resume_round(cluster)
    with site:
        assert training_round.snapshot.weights_format == "f32"


@pytest.mark.parametrize("is_assigned", [False, True])
def test_sole_contributor_may_restore_its_last_step(cluster, is_assigned):
    checkpoint = None
    for _ in range(3):
        site, training_round, model = resume_round(cluster, checkpoint, is_assigned)
        with site:
            run_training_step(model, ALL_EXPERTS)
            assert training_round.submit().is_acknowledged
        checkpoint = model.state_dict()
        cluster.close_round()


@pytest.mark.parametrize("later_images", ["absent", "blank", "distinct"])
def test_resumed_branch_is_sent_only_with_records_of_the_new_run(start_cluster, later_images):
    def create_model():
        model = create_plain_model(seed=0)
        model.image_encoder, route_tokens = torch.nn.Linear(WIDTH, WIDTH), model.forward
        model.forward = lambda tokens, choices, images: route_tokens(
            tokens if images is None else tokens + model.image_encoder(images), choices
        )
        return model

    cluster, checkpoint = start_cluster(create_model(), "--backbone=shared", has_floors=True), {}
    blank_images = torch.zeros(128, WIDTH)
    other_images = {"absent": None, "blank": blank_images, "distinct": torch.randn(128, WIDTH)}[later_images]
    for images in (torch.cat([torch.randn(1, WIDTH), blank_images[1:]]), other_images):
        with moefed.torch.Site(cluster.get_site_config(0), model := create_model()) as site:
            training_round = next(site.iterate_rounds())
            model.load_state_dict(checkpoint, strict=False)
            training_round.add_records(range(128))
            model(*create_batch([0] * 128), images).sin().sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.01).step()
            assert not checkpoint or training_round.submit().is_acknowledged
            checkpoint = model.state_dict()
    base, published = (export_tensors(cluster, it) for it in (0, cluster.close_round()))
    changed_names = {name for name in base if not torch.equal(base[name], published[name])}
    assert "experts.0.0.weight" in changed_names
    assert ("image_encoder.bias" in changed_names) == (later_images == "distinct")
