"""Checkpoints whose tensors differ from the model's: converted, absent, tied, infinite, or behind a wrapper."""

import copy
import shutil

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from torch import nn
from transformers.conversion_mapping import register_checkpoint_conversion_mapping

import moefed.torch
from plain_model import create_plain_model, export_tensors, run_training_step

SIZES = {
    "vocab_size": 48,
    "hidden_size": 32,
    "intermediate_size": 24,
    "moe_intermediate_size": 12,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "head_dim": 16,
    "num_experts": 4,
    "num_experts_per_tok": 2,
}
TOKEN_IDS = torch.randint(2, 48, (4, 16), generator=torch.Generator().manual_seed(1))


def run_language_model_step(model):
    model(input_ids=TOKEN_IDS, labels=TOKEN_IDS).loss.backward()
    torch.optim.SGD(model.parameters(), lr=0.5).step()


def save_checkpoint(model, directory, convert_tensors, **options):
    model.save_pretrained(directory, **options)
    tensors = convert_tensors(load_file(directory / "model.safetensors"))
    tensors = {name: tensor.contiguous().clone() for name, tensor in tensors.items()}
    save_file(tensors, directory / "model.safetensors", {"format": "pt"})
    return tensors


def train_and_compare(start_cluster, model_class, directory, preset):
    """Require that a round equals a step after `from_pretrained`. Return the cluster's layout and its version 1."""
    cluster = start_cluster(directory, f"--preset={preset}", "--backbone=shared", "--gate-weighting=total")
    reference = model_class.from_pretrained(directory).train()
    model = model_class(reference.config)
    run_language_model_step(reference)
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(1):
            run_language_model_step(model)
            training_round.submit()
        layout = site.client.layout
    shutil.copy(directory / "config.json", cluster.directory)
    cluster.export_model(cluster.close_round(), cluster.directory / "model.safetensors")
    exported = model_class.from_pretrained(cluster.directory)
    torch.testing.assert_close(exported.state_dict(), reference.state_dict(), rtol=0, atol=1e-7)
    return layout, load_file(cluster.directory / "model.safetensors")


def test_multi_token_prediction_layers_may_be_absent_and_stay_unchanged(start_cluster, tmp_path):
    def add_layer(tensors):
        return tensors | {
            name.replace("model.", "mtp."): value for name, value in tensors.items() if "layers.0." in name
        }

    model = transformers.Qwen3NextForCausalLM(transformers.Qwen3NextConfig(**SIZES, layer_types=["full_attention"] * 2))
    initial = save_checkpoint(model, tmp_path / "model", add_layer)
    _, exported = train_and_compare(start_cluster, type(model), tmp_path / "model", "qwen-moe")
    absent_names = [name for name in initial if name.startswith("mtp.")]
    assert "mtp.layers.0.mlp.gate.weight" in absent_names
    assert all(torch.equal(exported[name], initial[name]) for name in absent_names)


def test_experts_that_are_transposed_on_disk(start_cluster, tmp_path):
    def transpose_experts(tensors):
        return {name: tensor.mT if ".experts." in name else tensor for name, tensor in tensors.items()}

    vision = {"depth": 1, "hidden_size": 16, "intermediate_size": 16, "num_heads": 2, "out_hidden_size": 32}
    config = transformers.Qwen3VLMoeConfig(text_config=SIZES, vision_config=vision)
    model = transformers.Qwen3VLMoeForConditionalGeneration(config)
    save_checkpoint(model, tmp_path / "model", transpose_experts, save_original_format=False)
    train_and_compare(start_cluster, type(model), tmp_path / "model", "fused")


class ConvertedModel(transformers.Qwen3MoeForCausalLM):
    """Saves its gate and up projections interleaved, which no view can express, and its keys and values joined."""


def test_registered_conversions_that_interleave_and_split(start_cluster, tmp_path):
    # Other tests import this file under transformers 5.0, which has no Interleave.
    from transformers.core_model_loading import Chunk, Interleave, WeightConverter

    converters = [
        WeightConverter("experts.w13_weight", "experts.gate_up_proj", [Interleave(dim=1)]),
        WeightConverter("kv_proj.weight", ["k_proj.weight", "v_proj.weight"], [Chunk(dim=0)]),
    ]
    register_checkpoint_conversion_mapping("ConvertedModel", converters)

    def convert_tensors(tensors):
        for layer in ("model.layers.0", "model.layers.1"):
            tensors[f"{layer}.mlp.experts.w13_weight"] = tensors.pop(f"{layer}.mlp.experts.gate_up_proj")
            projections = [tensors.pop(f"{layer}.self_attn.{name}_proj.weight") for name in "kv"]
            tensors[f"{layer}.self_attn.kv_proj.weight"] = torch.cat(projections)
        return tensors

    model = ConvertedModel(transformers.Qwen3MoeConfig(**SIZES))
    save_checkpoint(model, tmp_path / "model", convert_tensors, save_original_format=False)
    train_and_compare(start_cluster, ConvertedModel, tmp_path / "model", "fused")


def test_tied_embeddings_that_are_stored_twice_are_transferred_once(start_cluster, tmp_path):
    model = transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(**SIZES, tie_word_embeddings=True))
    save_checkpoint(model, tmp_path / "model", lambda tensors: tensors | {"lm_head.weight": model.lm_head.weight.data})
    layout, exported = train_and_compare(start_cluster, type(model), tmp_path / "model", "qwen-moe")
    assert [part.name for part in layout.gate.parts if part.shape == (48, 32)] == ["model.embed_tokens.weight"]
    assert torch.equal(exported["lm_head.weight"], exported["model.embed_tokens.weight"])


def test_trained_tensors_that_only_the_model_ties_are_refused(start_cluster):
    model = create_plain_model(seed=0)
    model.encoder, model.decoder = nn.Embedding(6, 4), nn.Linear(4, 6)
    model.decoder.weight.data.copy_(model.encoder.weight)
    cluster = start_cluster(model, "--backbone=shared")
    model.decoder.weight = model.encoder.weight
    with pytest.raises(moefed.ModelMismatchError, match=r"are tied in the model.*under \[tied\]"):
        moefed.torch.Site(cluster.get_site_config(0), model)


def test_model_from_the_meta_device_computes_the_published_function(start_cluster, tmp_path):
    config = transformers.Qwen3MoeConfig(**SIZES, initializer_range=0.3)
    (reference := transformers.Qwen3MoeForCausalLM(config)).save_pretrained(tmp_path / "model")
    cluster = start_cluster(tmp_path / "model", "--preset=qwen-moe", "--backbone=frozen")
    with torch.device("meta"):
        model = transformers.Qwen3MoeForCausalLM(config)
    for buffer in model.to_empty(device="cpu").buffers():
        buffer.zero_()
    with moefed.torch.Site(cluster.get_site_config(0), model) as site, torch.no_grad():
        site.load_latest()
        assert torch.equal(model(TOKEN_IDS).logits, reference(TOKEN_IDS).logits)


def test_another_configuration_is_refused_with_the_tensor_that_differs(start_cluster, tmp_path):
    transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(**SIZES)).save_pretrained(tmp_path / "model")
    cluster = start_cluster(tmp_path / "model", "--preset=qwen-moe", "--backbone=frozen")
    for change, expected_text in [
        ({"num_hidden_layers": 1}, r"has no tensor model\.layers\.1\."),
        ({"num_hidden_layers": 3}, r"parameter model\.layers\.2\..* is missing from the cluster's layout"),
        ({"moe_intermediate_size": 16}, r"experts\.0\.down_proj\.weight has shape \[32, 12\]"),
        ({"num_experts": 2}, r"gate\.weight has shape \[4, 32\]"),
    ]:
        model = transformers.Qwen3MoeForCausalLM(transformers.Qwen3MoeConfig(**SIZES | change))
        with pytest.raises(moefed.ModelMismatchError, match=expected_text):
            moefed.torch.Site(cluster.get_site_config(0), model)


@pytest.mark.parametrize("wrap_model", [lambda model: torch.compile(model, backend="eager"), nn.DataParallel])
def test_wrapped_model_with_an_infinite_mask(start_cluster, wrap_model):
    reference = create_plain_model(seed=0)
    reference.register_buffer("mask", nn.Transformer.generate_square_subsequent_mask(4))
    cluster = start_cluster(reference, "--backbone=shared", "--gate-weighting=total")
    model = copy.deepcopy(reference).to_empty(device="cpu")
    with moefed.torch.Site(cluster.get_site_config(0), wrap_model(model)) as site:
        for training_round in site.iterate_rounds(1):
            run_training_step(model, range(6))
            training_round.submit()
    run_training_step(reference, range(6))
    torch.testing.assert_close(
        export_tensors(cluster, cluster.close_round()), reference.state_dict(), rtol=0, atol=1e-7
    )


class SharedExpertsModel(nn.Module):
    """Like DiffusionGemma: an encoder and a decoder of their own, with the same parameters."""

    class Decoder(nn.Module):
        def __init__(self, block):
            super().__init__()
            self.block = block

        def forward(self, decoder_input_ids):
            return self.block(nn.functional.one_hot(decoder_input_ids % 32, 32).float())

    def __init__(self):
        super().__init__()
        self.encoder = transformers.Qwen3MoeModel(transformers.Qwen3MoeConfig(**SIZES)).layers[0].mlp
        parameters = {id(parameter): parameter for parameter in self.encoder.parameters()}
        self.decoder = self.Decoder(copy.deepcopy(self.encoder, parameters))

    def forward(self, input_ids, attention_mask):
        encoded = self.encoder(nn.functional.one_hot(input_ids % 32, 32).float())
        return encoded * attention_mask[..., None] + self.decoder(input_ids)


def test_experts_that_two_modules_share_count_the_tokens_of_both(start_cluster):
    model, mask = SharedExpertsModel(), (torch.arange(16) < 10).expand(4, -1)
    with moefed.torch.Site(start_cluster(model, "--preset=fused").get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(1):
            model(TOKEN_IDS, mask).sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.5).step()
            assert sum(training_round.submit().selection.tokens.values()) == 2 * 4 * (10 + 16)


@pytest.mark.parametrize("backbone", ["frozen", "shared"])
def test_model_that_ties_unrelated_tensors_of_the_cluster_is_refused(start_cluster, model, backbone):
    model.encoder, model.decoder = torch.nn.Linear(8, 8), torch.nn.Linear(8, 8)
    cluster = start_cluster(model, f"--backbone={backbone}")
    model.decoder.weight = model.encoder.weight
    with (
        pytest.raises(moefed.ModelMismatchError, match="unrelated values"),
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        next(site.iterate_rounds())
