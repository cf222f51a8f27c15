"""Two sites over three rounds, through a real cluster and in plain PyTorch. MOEFED_TEST_DEVICE selects the device."""

import copy
import shutil
from contextlib import ExitStack, nullcontext
from functools import partial

import pytest
import torch
from torch.nn.utils import parameters_to_vector

import moefed
import moefed.torch
import training_techniques as techniques
from moefed.torch.model.stale_copy import StaleCopyDetector
from plain_model import export_tensors
from training_techniques import DEVICE, create_batches, create_model, run_plain_round

ROUND_COUNT = 3
TECHNIQUES_WITHOUT_COPY = {
    "adamw": techniques.build_adamw,
    "manual_sgd": techniques.build_manual_sgd,
    "compiled_model": techniques.build_compiled_model,
    "autocast": techniques.build_autocast,
}
TECHNIQUES_WITH_COPY = {
    "fedprox": techniques.build_fedprox,
    "master_weights": techniques.build_master_weights,
    "lookahead": techniques.build_lookahead,
    "weight_average": techniques.build_weight_average,
    "moving_average": techniques.build_moving_average,
    "restored_checkpoint": techniques.build_restored_checkpoint,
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
    return (TECHNIQUES_WITHOUT_COPY | TECHNIQUES_WITH_COPY)[request.param]


def build_in_each_round(build_technique, model):
    def train_round(batches):
        trainer = build_technique(model)
        trainer(batches)
        getattr(trainer, "close", lambda: None)()

    return train_round


def compare_federations(cluster, builders, seeds):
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
                train_round(create_batches(site_index, round_index))
                assert training_round.submit().status == "accepted"
            base, expected = expected, run_plain_round(expected, plain_models, plain_trainers, round_index)
            assert torch.dist(base["experts.1.0.weight"], expected["experts.1.0.weight"]) > 1e-3
            torch.testing.assert_close(export_tensors(cluster, cluster.close_round()), expected, rtol=0, atol=0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(create_model(seed=0), "--backbone=shared")


@pytest.mark.parametrize("build_technique", TECHNIQUES_WITHOUT_COPY | TECHNIQUES_WITH_COPY, indirect=True)
def test_technique_built_inside_the_round_equals_plain_pytorch(cluster, build_technique):
    compare_federations(cluster, [partial(build_in_each_round, build_technique)] * 2, seeds=(1, 2))


@pytest.mark.parametrize("build_technique", TECHNIQUES_WITHOUT_COPY, indirect=True)
def test_technique_without_a_copy_can_be_built_before_connecting(cluster, build_technique):
    compare_federations(cluster, [build_technique] * 2, seeds=(1, 2))


@pytest.mark.parametrize(
    ("build_technique", "seed"),
    [(name, seed) for name in TECHNIQUES_WITH_COPY for seed in (0, 1)],
    indirect=["build_technique"],
)
def test_copy_made_before_the_loop_is_refused_in_the_first_round_that_it_is_outdated(cluster, build_technique, seed):
    with pytest.raises(moefed.InvalidInputError, match="Create everything that copies the weights inside the round"):
        compare_federations(cluster, [build_technique, techniques.build_adamw], seeds=(seed, 2))
    # With seed 0 the copy is of version 0, which the first round loads. An average copies at its first update.
    is_average = build_technique in (techniques.build_weight_average, techniques.build_moving_average)
    expected_bases = [0] if seed == 0 or is_average else []
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert site.resume_submissions() == []
        assert [receipt.base_version for receipt in site.list_receipts()] == expected_bases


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
        with pytest.raises(moefed.InvalidInputError, match="restore no checkpoint from an earlier round"):
            run_process(0, checkpoint)
    run_process(0)


def test_checkpoint_of_the_same_round_has_its_tokens_after_a_restart(cluster):
    def run_process(batches, checkpoint=None):
        model = create_model(seed=3)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            if checkpoint is not None:
                model.load_state_dict(checkpoint)
            techniques.run_steps(model, torch.optim.SGD(model.parameters(), lr=0.1), batches)
            token_counts = training_round.get_token_counts()
        with (site.client.state_directory / "step-tokens-1.bin").open("ab") as file:
            file.write(b"incomplete entry")
        return model.state_dict(), token_counts

    batches = [list(create_batches(0, index)) for index in range(3)]
    checkpoint, first_counts = run_process(batches[0])
    assert run_process(batches[0])[1] == first_counts
    assert run_process([], checkpoint)[1] == first_counts
    assert run_process([])[1] == {}
    run_process(batches[2], checkpoint)
    checkpoint, _ = run_process(batches[1], checkpoint)
    assert run_process(batches[2], checkpoint)[1] == run_process([*batches[0], *batches[1], *batches[2]])[1]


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


@pytest.mark.parametrize("build_technique", TECHNIQUES_WITHOUT_COPY | TECHNIQUES_WITH_COPY, indirect=True)
def test_technique_passes_at_a_site_that_joins_late(tmp_path, build_technique):
    model = create_model(seed=1)
    detector = StaleCopyDetector(lambda: dict(model.named_parameters()), tmp_path)
    with detector.record_load(version=7):
        model.load_state_dict(create_model(seed=0).state_dict())
    build_in_each_round(build_technique, model)(create_batches(0, 0))
    detector.stop_observing()
    detector.check_weights()
    assert detector.find_changed_parameter()


def test_merged_adapters_of_a_sole_site_are_not_taken_for_a_return_along_their_curve(tmp_path):
    torch.manual_seed(0)
    weight, update, curvature = torch.randn(3, 256)
    parameter, checkpoints = torch.nn.Parameter(weight), []
    detector = StaleCopyDetector(lambda: {"weight": parameter}, tmp_path)
    for version in range(5):
        with detector.record_load(version):
            checkpoints.append(parameter.detach().clone())
        parameter.data += 0.01 * update + 0.001 * version * curvature
        detector.check_weights()
    parameter.data.copy_(checkpoints[1])
    with pytest.raises(moefed.InvalidInputError, match="moved back"):
        detector.check_weights()


@pytest.mark.parametrize("is_outdated", [False, True])
def test_idle_rows_of_a_fused_parameter_expose_an_outdated_anchor_under_adamw(tmp_path, is_outdated):
    torch.manual_seed(0)
    first_version, change = torch.randn(2, 64, 8, 32).transpose(1, 2)
    bank = torch.nn.Parameter(first_version.clone())
    detector = StaleCopyDetector(lambda: {"bank": bank}, tmp_path)
    with detector.record_load(0):
        bank.data += 0.05 * change
    anchor, optimizer = first_version if is_outdated else bank.detach().clone(), torch.optim.AdamW([bank])
    for _ in range(3):
        optimizer.zero_grad()
        ((bank[:3] * change[:3]).sum().neg() + 1e-3 * (bank - anchor).square().sum()).backward()
        optimizer.step()
    with pytest.raises(moefed.InvalidInputError, match="proximal anchor") if is_outdated else nullcontext():
        detector.check_weights(("bank", row) for row in range(3, 8))
