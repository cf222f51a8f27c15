"""The site's model computes what the version computes, or it is refused before anything is sent."""

import copy
import dataclasses
import importlib
import os
import re
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import peft
import pytest
import torch
import transformers
from safetensors.torch import save_file
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import apply_activation_checkpointing
from torch.distributed.fsdp import fully_shard
from torch.utils.checkpoint import create_selective_checkpoint_contexts

import moefed
from system.harness import expect_failure
from system.harness.models import MixtureClassifier, copy_state, create_language_model, create_notes
from system.own_loop.study import (
    PUBLIC,
    QWEN,
    Cohort,
    Study,
    add_expert_adapters,
    assert_same_weights,
    count_tokens,
    create_frozen_head_model,
    submit_round,
    train_on_notes,
)

FUSED_EXPERTS = ["experts.gate_up_proj", "experts.down_proj"]


@dataclasses.dataclass(slots=True)
class SlotsConfig:
    top_k: int = 1


class TupleConfig(NamedTuple):
    top_k: int = 1


class ClassAttributeConfig:
    top_k = 1


def test_other_configuration_is_refused_in_any_container():
    class ConfiguredClassifier(MixtureClassifier):
        def save_pretrained(self, directory):
            directory.mkdir()
            save_file(self.state_dict(), directory / "model.safetensors")
            (directory / "config.json").write_text('{"model_type": "ours", "top_k": 2}')

    study = Study(model := ConfiguredClassifier())
    for config_class in [SlotsConfig, TupleConfig, ClassAttributeConfig]:
        model.config = config_class()
        with pytest.raises(moefed.ModelMismatchError, match="top_k"):
            study.open_site(model)


def test_tensor_that_the_model_lacks_ignores_the_default_device():
    stored_model, model = MixtureClassifier(), MixtureClassifier()
    stored_model.mtp = torch.nn.LayerNorm(4, bias=False)
    study = Study(stored_model, PUBLIC)
    with torch.device("meta"):
        site = study.open_site(model)
    with site:
        Cohort().train_model(model, training_round := next(site.iterate_rounds()))
        assert training_round.submit().status == "accepted"


def test_replica_of_data_parallel_is_refused():
    """float64 stands for the second device."""

    def broadcast_tensors(tensors, devices, detach=False):
        return [[tensor.to(dtype, copy=True) for tensor in tensors] for dtype in (torch.float32, torch.float64)]

    replication, model = importlib.import_module("torch.nn.parallel.replicate"), MixtureClassifier()
    with (
        Study(model, PUBLIC).open_round(model),
        patch.object(replication, "_broadcast_coalesced_reshape", broadcast_tensors),
        pytest.raises(moefed.MoefedError, match="DataParallel"),
    ):
        replication.replicate(model, [0, 1])[1](torch.randn(64, 16, dtype=torch.float64)).sum().backward()


def test_latest_version_is_exact_with_bf16_downloads():
    study = Study(expected_model := MixtureClassifier())
    with study.open_site(model := MixtureClassifier(), weights_format="bf16") as site:
        site.load_latest()
    torch.testing.assert_close(model.state_dict(), expected_model.state_dict(), atol=0, rtol=0)


@pytest.mark.parametrize("method", ["wrapper", "selective"])
def test_activation_checkpointing_counts_each_token_once(method):
    model, notes = create_frozen_head_model(num_hidden_layers=2, use_cache=False).train(), create_notes(512, seed=0)
    study = Study(model, QWEN)
    if method == "wrapper":
        apply_activation_checkpointing(model, check_fn=lambda module: "DecoderLayer" in type(module).__name__)
    else:
        create_contexts = partial(create_selective_checkpoint_contexts, [torch.ops.aten.topk.default])
        model.gradient_checkpointing_enable({"use_reentrant": False, "context_fn": create_contexts})
    with study.open_round(model) as training_round:
        train_on_notes(model, training_round, notes)
        # In each of two layers, two experts receive each word that has a label after it.
        assert count_tokens(training_round.submit()) == 2 * 2 * notes[:, :-1].numel()


def create_empty_model(create_model, shard_model=lambda model: None):
    with torch.device("meta"):
        model = create_model()
    shard_model(model)
    for buffer in model.to_empty(device="cpu").buffers():
        buffer.zero_()  # As in new memory pages, and deterministic.
    return model


def create_gemma_model():
    sizes = {"hidden_size": 32, "intermediate_size": 16, "moe_intermediate_size": 16, "vocab_size": 48}
    heads = {"num_attention_heads": 2, "num_key_value_heads": 2, "head_dim": 16, "global_head_dim": 16}
    experts = {"enable_moe_block": True, "num_experts": 4, "top_k_experts": 2}
    layers = {"num_hidden_layers": 1, "layer_types": ["full_attention"], "hidden_size_per_layer_input": 0}
    config = transformers.AutoConfig.for_model(
        "gemma4_text", **sizes, **heads, **experts, **layers, tie_word_embeddings=False, initializer_range=0.2
    )
    return transformers.AutoModelForCausalLM.from_config(config)


def shard_embedding_and_layers(model):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    for module in [model.model.embed_tokens, *model.model.layers, model]:
        fully_shard(module)


@pytest.mark.parametrize(
    ("create_model", "preset", "keywords"),
    [
        (partial(create_language_model, initializer_range=0.3), QWEN, {}),
        (create_gemma_model, "--preset=fused", {"shard_model": shard_embedding_and_layers}),
    ],
    ids=["rotary_frequencies", "sharded_embedding_scale"],
)
def test_buffers_of_transformers_are_recomputed_after_to_empty(create_model, preset, keywords):
    expected_model, notes = create_model(), create_notes(64, seed=0)
    study, model = Study(expected_model, preset, PUBLIC), create_empty_model(create_model, **keywords)
    with study.open_round(model), torch.no_grad():
        torch.testing.assert_close(model(notes).logits, expected_model(notes).logits, atol=1e-4, rtol=0)


class OffsetClassifier(MixtureClassifier):
    def __init__(self, dtype=torch.float32, is_persistent=False):
        super().__init__()
        self.register_buffer("offset", torch.ones(16, dtype=dtype), persistent=is_persistent)

    def forward(self, features):
        return super().forward(features - self.offset)


def is_round_refused(study, model, prepare_round=lambda: None):
    try:
        with study.open_round(model) as training_round:
            prepare_round()
            Cohort().train_model(model, training_round)
            training_round.submit()
    except moefed.ModelMismatchError as error:
        return "offset" in str(error)
    return False


def test_uninitialized_buffer_of_a_custom_module_is_refused():
    is_refused = is_round_refused(Study(OffsetClassifier()), create_empty_model(OffsetClassifier))
    with expect_failure("T21b"):
        assert is_refused


@pytest.mark.parametrize(
    ("dtype", "is_persistent"), [(torch.float32, True), (torch.float32, False), (torch.int64, True)]
)
def test_changed_buffer_that_no_version_has_is_refused(dtype, is_persistent):
    model = OffsetClassifier(dtype, is_persistent)
    is_refused = is_round_refused(Study(MixtureClassifier()), model, lambda: model.offset.add_(3))
    assert is_refused


def test_changed_buffer_is_refused_in_every_round_until_it_is_restored():
    study, model = Study(MixtureClassifier()), OffsetClassifier()
    with study.open_site(model) as site:
        site.load_latest()
        model.offset += 3
        for _ in range(2):
            with study.expect_refusal(moefed.ModelMismatchError, "tensor offset changed"):
                Cohort().train_model(model, training_round := next(site.iterate_rounds()))
                training_round.submit()
        model.offset -= 3
        Cohort().train_model(model, training_round := next(site.iterate_rounds()))
        assert training_round.submit().status == "accepted"


@pytest.mark.parametrize("initial_values", [None, torch.zeros(2)], ids=["created", "extended"])
def test_cache_is_accepted_with_the_line_that_its_refusal_prints(initial_values):
    def extend_cache(module, inputs):
        module.cache = torch.arange(len(inputs[0]))

    def create_model():
        model = MixtureClassifier()
        for expert in model.experts:
            expert.register_buffer("cache", initial_values, persistent=False)
            expert.register_forward_pre_hook(extend_cache)
        return model

    study, declaration = Study(model := MixtureClassifier()), "ModelDescription(transient_buffers=['experts.*.cache'])"
    expected_weights = Cohort().train_plain_copy(model)
    with study.expect_refusal(moefed.ModelMismatchError, re.escape(declaration)):
        submit_round(study, create_model(), Cohort())
    description = moefed.torch.ModelDescription(transient_buffers=["experts.*.cache"])
    submit_round(study, create_model(), Cohort(), description=description)
    assert_same_weights(study.publish_version(), expected_weights)


def test_constant_buffers_need_no_declaration():
    study, model = Study(OffsetClassifier()), OffsetClassifier()
    model.register_buffer("frequencies", 0.3 ** torch.arange(8), persistent=False)
    model.register_buffer("rotations", torch.polar(torch.ones(8), torch.arange(8.0)), persistent=False)
    model.register_buffer("mask", torch.ones(4, 4, dtype=torch.bool).tril(), persistent=False)
    model.register_buffer("position_ids", torch.arange(8).expand(2, -1), persistent=False)
    model.register_buffer("adjacency", torch.eye(4).to_sparse(), persistent=False)
    with study.open_round(model) as training_round:
        model.bfloat16().float()
        Cohort().train_model(model, training_round)
        assert training_round.submit().status == "accepted"


def test_dynamic_rotary_frequencies_of_transformers_need_no_declaration():
    rope_parameters = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}
    model = create_language_model(max_position_embeddings=4, rope_parameters=rope_parameters)
    frequencies = model.model.rotary_emb.inv_freq.clone()
    with Study(model, QWEN, PUBLIC).open_round(model) as training_round:
        train_on_notes(model, training_round, create_notes(64, seed=0))
        assert not torch.equal(model.model.rotary_emb.inv_freq, frequencies)
        assert training_round.submit().status == "accepted"


@pytest.mark.parametrize(
    "targets", [{"target_modules": ["lm_head"]}, {"target_modules": [], "modules_to_save": ["embed_tokens"]}], ids=str
)
def test_adapter_on_one_side_of_a_tie_is_refused(targets):
    study = Study(model := create_language_model(tie_word_embeddings=True), QWEN, PUBLIC)
    model = peft.get_peft_model(model, peft.LoraConfig(r=8, target_parameters=FUSED_EXPERTS, **targets))
    with study.expect_refusal(moefed.ModelMismatchError, "tie"), study.open_round(model) as training_round:
        train_on_notes(model, training_round, create_notes(512, seed=0))
        training_round.submit()


def test_adapter_on_a_local_tensor_is_refused():
    layout = 'format = 1\npreset = "default"\nbackbone = "frozen"\n[[rule]]\npattern = "head.*"\nrole = "local"'
    study = Study(model := MixtureClassifier(), backbone="frozen", layout=layout)
    with study.expect_refusal(moefed.ModelMismatchError, "local"):
        submit_round(study, add_expert_adapters(model, "head|"), Cohort())


@pytest.mark.parametrize("initialization", [True, "orthogonal"])
def test_metrics_of_a_restored_adapter_are_refused(initialization):
    study, cohort = Study(model := MixtureClassifier(), backbone="frozen"), Cohort()
    cohort.train_model(personal_model := add_expert_adapters(copy.deepcopy(model), init_lora_weights=initialization))
    with study.open_site(model) as site, torch.no_grad():
        version, adapted_model = site.load_latest(), add_expert_adapters(model, init_lora_weights=initialization)
        adapted_model.load_state_dict(copy_state(personal_model))
        loss = cohort.compute_loss(adapted_model, cohort.patient_ids)
        with study.expect_refusal(moefed.MoefedError, "adapter|trained"):
            site.report_metrics({"loss": loss}, version=version, record_count=1024)


def test_metrics_with_the_adapter_disabled_are_accepted():
    study, cohort = Study(model := MixtureClassifier(), backbone="frozen"), Cohort()
    expected_loss, model = cohort.compute_loss(model, cohort.patient_ids).item(), add_expert_adapters(model)
    with study.open_site(model) as site, torch.no_grad():
        version, factors = site.load_latest(), peft.get_peft_model_state_dict(model)
        peft.set_peft_model_state_dict(model, {name: torch.randn_like(tensor) for name, tensor in factors.items()})
        with model.disable_adapter():
            loss = cohort.compute_loss(model, cohort.patient_ids)
        site.report_metrics({"loss": loss}, version=version, record_count=1024)
        assert site.client.list_metrics()[0].values["loss"] == pytest.approx(expected_loss)
