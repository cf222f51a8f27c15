"""Two sites over three rounds, through a real cluster and in plain PyTorch. MOEFED_TEST_DEVICE selects the device."""

import copy
import shutil
from contextlib import ExitStack
from functools import partial

import pytest
import torch
from torch.nn.utils import parameters_to_vector

import moefed
import moefed.torch
import training_techniques as techniques
from plain_model import export_tensors
from training_techniques import DEVICE, create_batches, create_model, run_plain_round

ROUND_COUNT = 3
TECHNIQUES_WITHOUT_COPY = {
    "adamw": techniques.build_adamw,
    "compiled_model": techniques.build_compiled_model,
    "autocast": techniques.build_autocast,
}
TECHNIQUES_WITH_COPY = {
    "fedprox": techniques.build_fedprox,
    "restored_checkpoint": techniques.build_restored_checkpoint,
}
WRITERS = {
    "manual_sgd": techniques.build_manual_sgd,
    "master_weights": techniques.build_master_weights,
    "lookahead": techniques.build_lookahead,
    "weight_average": techniques.build_weight_average,
    "moving_average": techniques.build_moving_average,
    "expert_rollback": techniques.build_expert_rollback,
    "merged_lora": techniques.build_merged_lora,
    "deepspeed_zero1_bf16": partial(techniques.build_deepspeed_zero, stage=1, uses_bf16=True),
    "deepspeed_zero2": partial(techniques.build_deepspeed_zero, stage=2, uses_bf16=False),
}


@pytest.fixture(scope="module")
def deepspeed_process_group(tmp_path_factory):
    """DeepSpeed caches its process groups, so all tests share one."""
    directory = tmp_path_factory.mktemp("deepspeed")
    variables = {"DS_ACCELERATOR": DEVICE.type, "RANK": "0", "LOCAL_RANK": "0", "WORLD_SIZE": "1"}
    variables |= {"GLOO_SOCKET_IFNAME": "lo", "NCCL_SOCKET_IFNAME": "lo", "TRITON_CACHE_DIR": str(directory)}
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name, value in variables.items():
            monkeypatch.setenv(name, value)
        # One rank needs no shared-memory collectives, which take a minute to compile.
        monkeypatch.setattr(pytest.importorskip("deepspeed.comm.torch"), "build_shm_op", lambda: None)
        backend = "nccl" if DEVICE.type == "cuda" else "gloo"
        torch.distributed.init_process_group(backend, f"file://{directory}/store", rank=0, world_size=1)
        yield
        torch.distributed.destroy_process_group()


@pytest.fixture
def build_technique(request):
    if request.param.startswith("deepspeed"):
        request.getfixturevalue("deepspeed_process_group")
    return (TECHNIQUES_WITHOUT_COPY | TECHNIQUES_WITH_COPY | WRITERS)[request.param]


def build_in_each_round(build_technique, model):
    def train_round(batches, training_round=None):
        build = partial(build_technique, model)
        trainer = (
            training_round.create_writer(build) if training_round and build_technique in WRITERS.values() else build()
        )
        trainer(batches)
        getattr(trainer, "close", lambda: None)()

    return train_round


def compare_federations(cluster, builders, seeds, passes_round=False):
    """Require each version to equal plain PyTorch's. Each site's builder runs before the site connects."""
    models, plain_models = ([create_model(seed) for seed in seeds] for _ in range(2))
    trainers, plain_trainers = (
        [build(model) for build, model in zip(builders, group, strict=True)] for group in (models, plain_models)
    )
    expected = export_tensors(cluster, 0)
    with ExitStack() as stack:
        sites = [stack.enter_context(moefed.torch.Site(cluster.get_site_config(it), models[it])) for it in range(2)]
        loops = [site.iterate_rounds() for site in sites]
        for round_index in range(ROUND_COUNT):
            for site_index, train_round in enumerate(trainers):
                training_round = next(loops[site_index])
                train_round(create_batches(site_index, round_index), *[training_round] * passes_round)
                assert training_round.submit().status == "accepted"
            base, expected = expected, run_plain_round(expected, plain_models, plain_trainers, round_index)
            assert torch.dist(base["experts.1.0.weight"], expected["experts.1.0.weight"]) > 1e-3
            torch.testing.assert_close(export_tensors(cluster, cluster.close_round()), expected, rtol=0, atol=0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(create_model(seed=0), "--backbone=shared")


@pytest.mark.parametrize("build_technique", TECHNIQUES_WITHOUT_COPY | TECHNIQUES_WITH_COPY | WRITERS, indirect=True)
def test_technique_built_inside_the_round_equals_plain_pytorch(cluster, build_technique):
    compare_federations(cluster, [partial(build_in_each_round, build_technique)] * 2, seeds=(1, 2), passes_round=True)


@pytest.mark.parametrize("build_technique", TECHNIQUES_WITHOUT_COPY, indirect=True)
def test_technique_without_a_copy_can_be_built_before_connecting(cluster, build_technique):
    compare_federations(cluster, [build_technique] * 2, seeds=(1, 2))


@pytest.mark.parametrize("build_technique", WRITERS, indirect=True)
def test_writer_that_the_round_did_not_create_is_refused_before_anything_is_sent(cluster, build_technique):
    with pytest.raises(moefed.InvalidInputError, match=r"training_round\.create_writer"):
        compare_federations(cluster, [build_technique, techniques.build_adamw], seeds=(0, 2))
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert site.resume_submissions() == []
        # Until its base is outdated, the merge of a parametrization writes the weights of the last step.
        assert len(site.list_receipts()) == (build_technique is techniques.build_merged_lora)


@pytest.mark.parametrize("loses_state", [False, True])
@pytest.mark.parametrize("assigns_parameters", [False, True])
def test_checkpoint_from_before_a_restart_is_refused_and_the_round_can_be_repeated(
    cluster, assigns_parameters, loses_state
):
    def run_process(site_index, checkpoint=None):
        model = create_model(seed=3)
        with moefed.torch.Site(cluster.get_site_config(site_index), model) as site:
            training_round = next(site.iterate_rounds())
            if checkpoint is not None:
                model.load_state_dict(checkpoint, assign=assigns_parameters)
            techniques.build_adamw(model)(create_batches(site_index, training_round.base_version))
            assert training_round.submit().status == "accepted"
        if loses_state:
            shutil.rmtree(site.client.state_directory)
        return copy.deepcopy(model.state_dict())

    checkpoint, _ = run_process(0), run_process(1)
    cluster.close_round()
    for _ in range(2):
        with pytest.raises(moefed.InvalidInputError, match="restore no checkpoint of an earlier round"):
            run_process(0, checkpoint)
    run_process(0)


@pytest.mark.parametrize("dtypes", [(torch.float32, torch.bfloat16), (torch.bfloat16, torch.float32)])
def test_conversion_of_the_dtype_inside_the_round_is_neither_a_delta_nor_an_outdated_copy(start_cluster, dtypes):
    model = create_model(seed=0).bfloat16().float()
    cluster = start_cluster(model, "--backbone=shared")
    with moefed.Site(cluster.get_site_config(1)) as site:
        # In bfloat16, version 1 rounds to version 0.
        deltas = {name: array / 2000 for name, array in site.sync().read_weights(range(4)).items()}
        site.submit(0, deltas, dict.fromkeys(range(4), 1))
    expected = export_tensors(cluster, cluster.close_round())
    with moefed.torch.Site(cluster.get_site_config(0), model.to(dtypes[0])) as site:
        training_round = next(site.iterate_rounds())
        bias = model.to(dtypes[1]).experts[0][0].bias
        loaded_bias = bias.detach().clone()
        techniques.run_steps(model, torch.optim.SGD([bias], lr=1), create_batches(0, 0))
        assert training_round.submit().status == "accepted"
    expected["experts.0.0.bias"] += (bias.detach().float() - loaded_bias).cpu()
    torch.testing.assert_close(export_tensors(cluster, cluster.close_round()), expected, rtol=0, atol=1e-7)


def test_round_whose_only_step_a_gradient_scaler_skips_sends_nothing(cluster):
    with moefed.torch.Site(cluster.get_site_config(0), model := create_model(seed=1)) as site:
        training_round, scaler = next(site.iterate_rounds()), torch.amp.GradScaler(DEVICE.type)
        scaler.scale(torch.inf * model(*create_batches(0, 0)[0])).backward()
        scaler.step(torch.optim.AdamW(model.parameters(), fused=True))
        assert training_round.submit().status == "withheld"


def test_training_that_converges_back_to_the_sites_own_optimum_is_sent(start_cluster):
    models = [create_model(seed=0) for _ in range(2)]
    cluster = start_cluster(models[0], "--backbone=shared")
    with ExitStack() as stack:
        sites = [
            stack.enter_context(moefed.torch.Site(cluster.get_site_config(it), models[it], routing="manual"))
            for it in range(2)
        ]
        for rounds in zip(*(site.iterate_rounds(ROUND_COUNT) for site in sites), strict=True):
            for seed, (site, model, training_round) in enumerate(zip(sites, models, rounds, strict=True), 5):
                optimum = parameters_to_vector(create_model(seed).parameters()).detach()
                model.zero_grad()
                (parameters_to_vector(model.parameters()) - optimum).square().sum().backward()
                torch.optim.SGD(model.parameters(), lr=0.5).step()
                site.record_routing(torch.arange(4), is_training=True)
                assert training_round.submit().status == "accepted"
            cluster.close_round()
