"""LoRA adapters, against the same training with peft alone."""

import copy
from contextlib import nullcontext

import peft
import pytest
import torch
import transformers

import moefed.torch
from plain_model import create_batch, create_plain_model, export_tensors, run_training_step
from test_binding import SIZES, run_language_model_step


def create_fused_model(seed):
    torch.manual_seed(seed)
    return transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(**SIZES, initializer_range=0.2))


# The model, its cluster's options, the adapter's targets, and a training step.
CASES = {
    "modules": (
        create_plain_model,
        [],
        {"target_modules": r"experts\.\d\.[02]"},
        lambda model: run_training_step(model, range(6)),
    ),
    "fused": (
        create_fused_model,
        ["--preset=fused", "--backbone=frozen"],
        {"target_modules": [], "target_parameters": ["experts.gate_up_proj", "experts.down_proj"]},
        run_language_model_step,
    ),
}


def add_adapters(model, targets):
    torch.manual_seed(3)
    return peft.get_peft_model(model, peft.LoraConfig(r=2, **targets))


@pytest.mark.parametrize("timing", ["before_site", "before_loop", "in_round"])
@pytest.mark.parametrize("case", CASES)
def test_adapter_training_equals_merged_adapters(start_cluster, case, timing):
    create_model, options, targets, run_step = CASES[case]
    reference, model = create_model(0), create_model(1)
    cluster = start_cluster(reference, *options)
    adapted = add_adapters(model, targets) if timing == "before_site" else model
    with moefed.torch.Site(cluster.get_site_config(0), adapted) as site:
        adapted = add_adapters(model, targets) if timing == "before_loop" else adapted
        for training_round in site.iterate_rounds(2):
            adapted = add_adapters(model, targets) if timing == "in_round" else adapted
            previous_state, reference = copy.deepcopy(reference.state_dict()), add_adapters(reference, targets)
            a_matrices = {name: tensor for name, tensor in adapted.state_dict().items() if "lora_A" in name}
            reference.load_state_dict(a_matrices, strict=False)
            for trained in (adapted, reference) * 2:
                trained.zero_grad()
                run_step(trained)
            reference = reference.merge_and_unload()
            if timing == "in_round":
                training_round.create_writer(adapted.merge_and_unload)
            token_count = sum(training_round.submit().selection.tokens.values())
            assert token_count == 2 * (6 if case == "modules" else 2 * 2 * 4 * 15)
            cluster.close_round()
    published = create_model(2)
    with moefed.torch.Site(cluster.get_site_config(1), published) as site:
        site.load_latest(min_version=2)
    torch.testing.assert_close(published.state_dict(), reference.state_dict(), rtol=0, atol=1e-6)
    assert any(
        not torch.allclose(previous_state[name], value, atol=1e-3) for name, value in reference.state_dict().items()
    )


def test_adapters_whose_training_cannot_be_sent_are_refused(start_cluster, tmp_path):
    (tmp_path / "layout.toml").write_text("format = 1\n[[rule]]\npattern = 'experts.*.2.*'\nrole = 'frozen'")
    cluster = start_cluster(create_plain_model(0), f"--layout={tmp_path / 'layout.toml'}")
    for targets, expected_text in [
        ({"target_modules": r"experts\.\d\.0", "use_dora": True}, "merge it before the submission"),
        ({"target_modules": r"experts\.\d\.[02]"}, r"experts\.0\.2\.weight is frozen"),
    ]:
        model = create_plain_model(1)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            training_round = next(site.iterate_rounds())
            run_training_step(add_adapters(model, targets), range(6))
            with pytest.raises(moefed.ModelMismatchError, match=expected_text):
                training_round.submit()
            assert site.client.list_receipts() == []


def test_update_that_bfloat16_would_round_away_reaches_the_float32_weights(start_cluster):
    cluster = start_cluster(create_plain_model(0))
    model = add_adapters(create_plain_model(1).bfloat16(), CASES["modules"][2])
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round, layer = next(site.iterate_rounds()), model.experts[0][0]
        model(*create_batch([0])).sum().backward()
        torch.optim.Adam(model.parameters(), lr=1e-5).step()
        training_round.submit()
    base, published = (export_tensors(cluster, it)["experts.0.0.weight"] for it in (0, cluster.close_round()))
    expected = layer.get_delta_weight("default")
    assert 1e-6 < expected.abs().max() < 1e-4
    torch.testing.assert_close(published - base, expected, rtol=0, atol=5e-8)


@pytest.mark.parametrize(
    ("initialization", "timing", "is_refused"),
    [
        (False, "before_loop", True),
        ("pissa", "before_loop", True),
        (False, "in_round", True),
        ("checkpoint", "in_round", True),
        ("pissa", "in_round", False),
        ("olora", "in_round", False),
    ],
)
def test_adapter_that_does_not_start_at_zero_is_published_or_refused(
    cluster, model, initialization, timing, is_refused
):
    targets = CASES["modules"][2] | {"init_lora_weights": initialization == "checkpoint" or initialization}
    with (
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
        pytest.raises(moefed.ModelMismatchError, match="does not start at zero") if is_refused else nullcontext(),
    ):
        adapted = add_adapters(model, targets) if timing == "before_loop" else model
        training_round = next(site.iterate_rounds())
        if timing == "in_round":
            adapted = training_round.create_writer(lambda: add_adapters(model, targets))
        if initialization == "checkpoint":
            model.experts[3][0].lora_B["default"].weight.data.fill_(0.1)
        run_training_step(adapted, range(6))
        training_round.submit()
        expected = adapted(*create_batch(range(6)))
        site.load_latest(cluster.close_round())
        torch.testing.assert_close(adapted(*create_batch(range(6))), expected)


@pytest.mark.parametrize("timing", ["before_site", "in_round", "merged_in_round"])
def test_modules_to_save_are_published_if_their_records_can_be_counted(start_cluster, timing):
    def create_classifier(seed):
        torch.manual_seed(seed)
        return transformers.Qwen3MoeForSequenceClassification(
            transformers.Qwen3MoeConfig(**SIZES | {"pad_token_id": 0})
        )

    cluster = start_cluster(create_classifier(0), "--preset=fused", "--backbone=shared", has_floors=True)
    model, targets = create_classifier(1), {"target_modules": ["q_proj"], "task_type": "SEQ_CLS"}
    adapted = add_adapters(model, targets) if timing == "before_site" else model
    with moefed.torch.Site(cluster.get_site_config(0), adapted, shared={"": "all_rows"}) as site:
        training_round, notes = next(site.iterate_rounds()), torch.randint(1, 32, (256, 16))
        adapted = adapted if timing == "before_site" else add_adapters(model, targets)
        model.model.layers[0].mlp.experts.requires_grad_()
        training_round.add_records(range(256))
        adapted(input_ids=notes, labels=notes[:, -1] % 2).loss.backward()
        torch.optim.SGD(adapted.parameters(), lr=1).step()
        if timing == "merged_in_round":
            training_round.create_writer(adapted.merge_and_unload)
        if timing != "before_site":
            with pytest.raises(moefed.ModelMismatchError, match=r"score\.weight was replaced .* modules_to_save"):
                training_round.submit()
            return
        training_round.submit()
    base, published = (export_tensors(cluster, it)["score.weight"] for it in (0, cluster.close_round()))
    torch.testing.assert_close(published, model.score.modules_to_save["default"].weight.data, rtol=0, atol=1e-7)
    assert torch.equal(base, model.score.original_module.weight) and not torch.allclose(base, published)


@pytest.mark.parametrize("kind", ["master", "checkpoint", "average"])
def test_outdated_copy_of_an_adapter_is_refused(cluster, model, kind):
    adapted = add_adapters(model, CASES["modules"][2])
    factors = [parameter for parameter in adapted.parameters() if parameter.requires_grad]
    with moefed.torch.Site(cluster.get_site_config(0), adapted) as site:
        training_round = next(rounds := site.iterate_rounds())
        run_training_step(adapted, range(6))
        copies = [factor.detach().clone() for factor in factors]
        assert training_round.submit().is_acknowledged
        cluster.close_round()
        training_round = next(rounds)
        adapted(*create_batch(range(6))).square().mean().backward()
        for factor, duplicate in zip(factors, copies, strict=True):
            duplicate.grad = factor.grad
        torch.optim.Adam(copies if kind == "master" else factors).step()
        for factor, duplicate in zip(factors, copies, strict=True):
            factor.data.lerp_(duplicate, 0.5 if kind == "average" else 1)
        with pytest.raises(moefed.InvalidInputError, match="create_writer"):
            training_round.submit()


@pytest.mark.parametrize(
    ("initialization", "experts", "is_refused"),
    [("pissa", "[0-5]", True), ("olora", "5", True), ("orthogonal", "5", False)],
)
def test_load_experts_overwrites_no_residual_weight(cluster, model, initialization, experts, is_refused):
    with moefed.torch.Site(cluster.get_site_config(0), model, working_set=[0]) as site:
        training_round = next(site.iterate_rounds())
        add_adapters(model, {"target_modules": rf"experts\.{experts}\.0", "init_lora_weights": initialization})
        with pytest.raises(moefed.InvalidInputError, match="create_writer") if is_refused else nullcontext():
            training_round.load_experts()


def perturb_adapters(model, scale):
    for name, parameter in model.named_parameters():
        if "lora_B" in name:
            parameter.data.add_(scale * torch.randn_like(parameter))


@pytest.mark.parametrize(("dtype", "scale"), [(torch.float32, 1e-4), (torch.float16, 1e-3), (torch.bfloat16, 1e-2)])
@pytest.mark.parametrize("rank", [2, 64])
def test_orthogonal_adapter_reports_metrics_only_while_its_product_is_zero(cluster, model, dtype, scale, rank):
    with moefed.torch.Site(cluster.get_site_config(0), model.to(dtype)) as site:
        version = site.load_latest()
        peft.get_peft_model(model, peft.LoraConfig(r=rank, init_lora_weights="orthogonal", **CASES["modules"][2]))
        assert site.report_metrics({"loss": 1}, version=version, record_count=99) == "accepted"
        perturb_adapters(model, scale)
        with pytest.raises(moefed.InvalidInputError, match="has been trained"):
            site.report_metrics({"loss": 1}, version=version, record_count=99)


def test_restored_pissa_adapter_reports_no_metrics(cluster, model):
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        targets = CASES["modules"][2] | {"init_lora_weights": "pissa"}
        run_training_step(training_round.create_writer(lambda: add_adapters(model, targets)), range(6))
        training_round.submit()
        version = site.load_latest(cluster.close_round())
        assert site.report_metrics({"loss": 1}, version=version, record_count=99) == "accepted"
        perturb_adapters(model, 0.1)
        with pytest.raises(moefed.InvalidInputError, match="has been trained"):
            site.report_metrics({"loss": 1}, version=version, record_count=99)


@pytest.mark.parametrize("is_added_again", [False, True])
@pytest.mark.parametrize("is_restored", [False, True])
def test_restored_orthogonal_adapter_is_not_merged_again(cluster, model, is_added_again, is_restored):
    targets, adapted, checkpoint = CASES["modules"][2] | {"init_lora_weights": "orthogonal"}, None, {}
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(2):
            if adapted is None or is_added_again:
                adapted = add_adapters(model if adapted is None else adapted.unload(), targets)
            if is_refused := is_restored and bool(checkpoint):
                peft.set_peft_model_state_dict(adapted, checkpoint)
            refusal = pytest.raises(
                moefed.MoefedError, match="not start at zero" if is_added_again else "create_writer"
            )
            with refusal if is_refused else nullcontext():
                run_training_step(adapted, range(6))
                checkpoint = copy.deepcopy(peft.get_peft_model_state_dict(adapted))
                assert training_round.submit().is_acknowledged
                cluster.close_round()


@pytest.mark.parametrize(
    "other_pass", [None, "before", "after", "with_gradients", "compiled", "expert_only", "previous_load"]
)
def test_scores_count_as_the_versions_only_if_every_pass_disabled_the_adapters(cluster, model, other_pass):
    adapted, batch = add_adapters(model, CASES["modules"][2]), create_batch(range(6))
    with moefed.torch.Site(cluster.get_site_config(0), adapted) as site, torch.no_grad():
        version = site.load_latest()
        perturb_adapters(model, 0.1)
        if other_pass == "before":
            adapted(*batch)
        for _ in range(2):
            with adapted.disable_adapter():
                adapted(*batch)
        if other_pass in ("after", "with_gradients"):
            with torch.set_grad_enabled(other_pass == "with_gradients"):
                adapted.requires_grad_(False)(*batch)
        elif other_pass == "compiled":
            torch.compiler.reset()
            torch.compile(adapted, backend="eager")(*batch)
        elif other_pass == "expert_only":
            model.experts[0](batch[0])
        elif other_pass == "previous_load":
            site.load_latest()
            perturb_adapters(model, 0.1)
        with pytest.raises(moefed.InvalidInputError, match="has been trained") if other_pass else nullcontext():
            assert site.report_metrics({"loss": 1}, version=version, record_count=99) == "accepted"


def test_pass_with_disabled_adapters_precedes_no_load_of_experts(cluster, model):
    adapted = add_adapters(model, CASES["modules"][2])
    with moefed.torch.Site(cluster.get_site_config(0), adapted, working_set=[0]) as site:
        training_round = next(site.iterate_rounds())
        with adapted.disable_adapter(), torch.no_grad():
            adapted(*create_batch(range(6)))
        with pytest.raises(moefed.InvalidInputError, match="before the round's first forward pass"):
            training_round.load_experts()
