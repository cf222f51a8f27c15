"""An export with reservations computes, in the standard loader, what the sites compute."""

import copy
from contextlib import contextmanager

import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch import nn

import moefed
import moefed.torch
from moefed.errors import MoefedError
from system.harness.local_cluster import read_version, start_local_cluster
from system.harness.models import MixtureClassifier, create_cohort

LANGUAGE_SETTINGS = {
    "vocab_size": 48,
    "hidden_size": 16,
    "intermediate_size": 16,
    "moe_intermediate_size": 8,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 2,
    "initializer_range": 0.3,
}


def create_classifier(expert_count, has_bias):
    torch.manual_seed(0)
    model = MixtureClassifier(expert_count=expert_count)
    model.gate = nn.Linear(32, expert_count, bias=has_bias)
    return model


@contextmanager
def publish_version(model, *options):
    """Site 2 has no reservation, and changes expert 0."""
    with start_local_cluster(model, "--backbone=shared", "--privacy=public", *options, site_count=3) as cluster:
        with moefed.Site(cluster.get_site_config(2)) as site:
            parts = *site.layout.gate.parts, *site.layout.experts[0].parts
            site.submit(0, {part.name: torch.full(part.shape, 0.01).numpy() for part in parts}, {0: 100})
        cluster.close_round()
        yield cluster


@torch.no_grad()
def evaluate_at_site(cluster, site_index, model, inputs):
    with moefed.torch.Site(cluster.get_site_config(site_index), model) as site:
        site.load_latest()
        return model.eval()(inputs)


@pytest.mark.parametrize("has_bias", [True, False])
def test_state_dicts_compute_what_their_sites_compute(tmp_path, has_bias):
    model, inputs = create_classifier(24, has_bias), create_cohort(500, 0)[0]
    with publish_version(model, "--reserve=3,7=site-000", "--reserve=8,23=site-001") as cluster:
        models = cluster.run_command("model", "export", "--output", tmp_path / "model.safetensors")["models"]
        assert [entry["sites"] for entry in models] == [[], ["site-000"], ["site-001"]]
        published = read_version(cluster, 1, "--exact")
        for name, site_index, own_experts in (
            ("model", 2, ()),
            ("model-group-1", 0, (3, 7)),
            ("model-group-2", 1, (8, 23)),
        ):
            exported = create_classifier(24, has_bias)
            exported.load_state_dict(load_file(tmp_path / f"{name}.safetensors"))
            torch.testing.assert_close(exported(inputs), evaluate_at_site(cluster, site_index, model, inputs))
            allowed = own_experts or set(range(24)) - {3, 7, 8, 23}
            allowed_weights = torch.stack([published[f"experts.{expert}.0.weight"] for expert in allowed])
            for expert in exported.gate(exported.norm(exported.encoder(inputs))).topk(2).indices.unique():
                assert (allowed_weights == exported.experts[expert][0].weight).all((1, 2)).any()
        torch.testing.assert_close(published, model.state_dict(), rtol=0, atol=0)
        assert cluster.run_command("audit", "--version=1")["matches"]


@pytest.mark.parametrize(
    ("name", "preset", "settings"),
    [
        ("Mixtral", "mixtral", {"num_local_experts": 8}),
        ("Qwen3Moe", "qwen-moe", {"num_experts": 8}),
        ("GptOss", "fused", {"num_local_experts": 8, "head_dim": 8}),
        ("Afmoe", "qwen-moe", {"num_experts": 8, "num_dense_layers": 0, "head_dim": 8}),
        ("Glm4Moe", "qwen-moe", {"n_routed_experts": 8, "first_k_dense_replace": 0, "n_group": 1, "topk_group": 1}),
    ],
)
def test_pretrained_models_compute_what_their_sites_compute(tmp_path, name, preset, settings):
    torch.manual_seed(0)
    config = getattr(transformers, f"{name}Config")(**LANGUAGE_SETTINGS, **settings)
    model, tokens = transformers.AutoModelForCausalLM.from_config(config).eval(), torch.randint(48, (8, 16))
    for tensor_name, tensor in model.state_dict().items():
        if tensor_name.endswith(("e_score_correction_bias", "expert_bias", "router.gate.weight")):
            tensor.normal_()
    unmasked_logits = model(tokens).logits
    with publish_version(model, f"--preset={preset}", "--reserve=1,4,10,15=site-000") as cluster:
        cluster.run_command("model", "export", "--output", tmp_path / "model")
        for directory_name, site_index in ("model", 2), ("model-group-1", 0):
            exported, keys = type(model).from_pretrained(tmp_path / directory_name, output_loading_info=True)
            assert not any(keys.values())
            expected = evaluate_at_site(cluster, site_index, copy.deepcopy(model), tokens).logits
            torch.testing.assert_close(exported(tokens).logits, expected, rtol=1e-4, atol=1e-4)
            assert not torch.allclose(expected, unmasked_logits, atol=0.1)


def test_impossible_export_is_refused_and_the_exact_one_remains(tmp_path):
    with publish_version(create_classifier(4, False), "--reserve=2,3=site-000") as cluster:
        with pytest.raises(MoefedError, match=r"status 3.*gate.weight has no bias.*--exact"):
            cluster.export_model(1, tmp_path / "model.safetensors")
        assert not list(tmp_path.glob("*model*"))
        assert read_version(cluster, 1, "--exact")["experts.3.0.weight"].any()


def test_export_refuses_a_directory_that_is_not_empty(tmp_path):
    (directory := tmp_path / "output").mkdir()
    (directory / "chat_template.jinja").write_text("another model's")
    with publish_version(create_classifier(4, True)) as cluster, pytest.raises(MoefedError, match="is not empty"):
        cluster.export_model(1, directory)
    assert [path.name for path in directory.iterdir()] == ["chat_template.jinja"]
