"""transformers' own model classes, at small sizes, through a real cluster."""

import json
import shutil
import subprocess
from collections import Counter

import pytest
import torch
import transformers
from safetensors.torch import load_file

import moefed.torch
from moefed.testing import find_binary
from plain_model import export_tensors

EXPERT_COUNT = 4
DECODER = {
    "vocab_size": 48,
    "hidden_size": 16,
    "intermediate_size": 24,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 2,
    "initializer_range": 0.2,
    "pad_token_id": 0,
    "bos_token_id": 1,
    "eos_token_id": 1,
}
QWEN = DECODER | {"num_experts": EXPERT_COUNT, "moe_intermediate_size": 8}
SWITCH = {
    "vocab_size": 48,
    "d_model": 16,
    "d_kv": 8,
    "d_ff": 24,
    "num_heads": 2,
    "num_layers": 2,
    "num_decoder_layers": 2,
    "num_sparse_encoder_layers": 1,
    "num_sparse_decoder_layers": 1,
    "num_experts": EXPERT_COUNT,
    "expert_capacity": 2,
    "decoder_start_token_id": 0,
    "dropout_rate": 0.0,
    "router_jitter_noise": 0.0,
}
MIXTRAL = DECODER | {"num_local_experts": EXPERT_COUNT}
# The class, its configuration, the preset, and the options of save_pretrained.
FAMILIES = {
    "mixtral": ("MixtralForCausalLM", MIXTRAL, "mixtral", {"max_shard_size": "8KB"}),
    "qwen2": ("Qwen2MoeForCausalLM", QWEN | {"shared_expert_intermediate_size": 8}, "qwen-moe", {}),
    "qwen3": (
        "Qwen3MoeForCausalLM",
        QWEN | {"tie_word_embeddings": True, "num_hidden_layers": 3, "mlp_only_layers": [1]},
        "qwen-moe",
        {},
    ),
    "olmoe": ("OlmoeForCausalLM", DECODER | {"num_experts": EXPERT_COUNT}, "olmoe", {}),
    "switch": ("SwitchTransformersForConditionalGeneration", SWITCH, "switch", {}),
    "fused-mixtral": ("MixtralForCausalLM", MIXTRAL, "fused", {"save_original_format": False}),
    "granite": ("GraniteMoeForCausalLM", MIXTRAL, "fused", {}),
    "granite-shared": ("GraniteMoeSharedForCausalLM", MIXTRAL | {"shared_intermediate_size": 8}, "fused", {}),
    "phimoe": ("PhimoeForCausalLM", MIXTRAL | {"router_jitter_noise": 0.0}, "mixtral", {}),
    "gpt-oss": ("GptOssForCausalLM", MIXTRAL | {"head_dim": 8}, "fused", {}),
}


def create_model(family, seed, dtype=torch.float32):
    class_name, configuration, _, _ = FAMILIES[family]
    model_class = getattr(transformers, class_name)
    torch.manual_seed(seed)
    return model_class(model_class.config_class(**configuration, use_cache=False)).to(dtype).train()


def create_batch(family, seed, lengths=(7, 4, 2)):
    token_ids = torch.randint(2, 48, (len(lengths), 7), generator=torch.Generator().manual_seed(seed))
    mask = (torch.arange(7) < torch.tensor(lengths)[:, None]).long()
    batch = {"input_ids": token_ids * mask, "attention_mask": mask, "labels": token_ids.masked_fill(mask == 0, -100)}
    if family == "switch":
        decoder_mask = mask.flip(0)
        batch |= {"decoder_attention_mask": decoder_mask, "labels": token_ids.masked_fill(decoder_mask == 0, -100)}
    return batch


@pytest.fixture
def start_family(start_cluster, tmp_path):
    def start(family, backbone, dtype=torch.float32):
        _, _, preset, save_options = FAMILIES[family]
        create_model(family, 0, dtype).save_pretrained(tmp_path / "initial", **save_options)
        return start_cluster(tmp_path / "initial", f"--preset={preset}", f"--backbone={backbone}")

    return start


def load_strictly(cluster, version, model_class, directory):
    shutil.copy(directory / "initial" / "config.json", directory / "config.json")
    cluster.export_model(version, directory / "model.safetensors")
    model, report = model_class.from_pretrained(directory, output_loading_info=True)
    assert not any(report.values()), report
    return model


def count_from_routers(family, batch):
    """Count with a model that no site observes, from its routers' outputs rather than its experts' inputs."""
    model, counts = create_model(family, seed=0), Counter()
    routers = sorted((name, module) for name, module in model.named_modules() if name.endswith((".gate", ".router")))
    outputs = {}
    for name, router in routers:
        router.register_forward_hook(lambda _, __, output, name=name: outputs.update({name: output}))
    model(**batch)
    for layer, (name, _) in enumerate(routers):
        is_real = batch["decoder_attention_mask" if name.startswith("decoder") else "attention_mask"].bool()
        [choices] = [tensor for tensor in outputs[name] if tensor.dtype == torch.int64]
        choices = choices[is_real].nonzero()[:, 1] if family == "switch" else choices[is_real.flatten()]
        counts.update((layer * EXPERT_COUNT + choices).flatten().tolist())
    return counts


@pytest.mark.parametrize(
    ("family", "backbone", "dtype"),
    [
        *((family, "shared", torch.float32) for family in FAMILIES),
        ("mixtral", "frozen", torch.bfloat16),
        ("olmoe", "shared", torch.float16),
        ("switch", "frozen", torch.float32),
    ],
)
def test_two_sites_train_and_the_export_loads_strictly(start_family, tmp_path, family, backbone, dtype):
    cluster = start_family(family, backbone, dtype)
    initial = {}
    for path in (tmp_path / "initial").glob("*.safetensors"):
        initial |= load_file(path)
    torch.testing.assert_close(export_tensors(cluster, 0), initial, rtol=0, atol=0)
    models = [create_model(family, seed, dtype) for seed in (1, 2)]
    batches = [create_batch(family, seed) for seed in (1, 2)]
    with (
        moefed.torch.Site(cluster.get_site_config(0), models[0]) as first_site,
        moefed.torch.Site(cluster.get_site_config(1), models[1]) as second_site,
    ):
        for rounds in zip(first_site.iterate_rounds(3), second_site.iterate_rounds(3), strict=True):
            for training_round, model, batch in zip(rounds, models, batches, strict=True):
                optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
                for _ in range(2):
                    optimizer.zero_grad()
                    model(**batch).loss.backward()
                    optimizer.step()
                assert training_round.submit().status == "accepted"
            cluster.close_round()
        first_site.load_latest(min_version=3)
    exported, untrained = load_strictly(cluster, 3, type(models[0]), tmp_path), create_model(family, 0, dtype)
    torch.testing.assert_close(exported.state_dict(), models[0].state_dict(), rtol=0, atol=0)
    assert sum(exported(**batch).loss for batch in batches) < sum(untrained(**batch).loss for batch in batches)
    is_embedding_unchanged = torch.equal(
        exported.get_input_embeddings().weight, untrained.get_input_embeddings().weight
    )
    assert is_embedding_unchanged == (backbone == "frozen")


@pytest.mark.parametrize("family", FAMILIES)
def test_counts_equal_the_routers_choices_for_real_tokens(start_family, family):
    cluster, model = start_family(family, "shared"), create_model(family, seed=1)
    batches = [create_batch(family, 1), create_batch(family, 2, lengths=(1, 7, 5))]
    expected_counts = count_from_routers(family, batches[0]) + count_from_routers(family, batches[1])
    if family == "switch":
        assert 0 < expected_counts.total() < 2 * 26, "the expert capacity must drop some tokens"
    else:
        assert expected_counts.total() == 2 * 2 * 26
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for use_reentrant in (None, False, True):
            if use_reentrant is not None:
                model.gradient_checkpointing_enable({"use_reentrant": use_reentrant})
            training_round = next(site.iterate_rounds())
            losses = [model(**batch).loss for batch in batches]
            with torch.no_grad():
                model(**create_batch(family, 3, lengths=(3, 3, 3)))
            sum(losses).backward()
            assert training_round.get_token_counts() == expected_counts, f"use_reentrant={use_reentrant}"


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16, torch.float64])
def test_conversion_to_the_models_dtype_is_not_submitted_as_a_delta(start_family, dtype):
    cluster, model = start_family("olmoe", "shared"), create_model("olmoe", 1, dtype)
    model.set_experts_implementation("eager")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model(**create_batch("olmoe", 1)).loss.backward()
        assert training_round.submit().status == "withheld"
        training_round = next(site.iterate_rounds())
        model(**create_batch("olmoe", 1)).loss.backward()
        training_round.create_writer(lambda: model.model.layers[0].mlp.experts.down_proj.data.add_(1))
        training_round.submit()
    base, merged = export_tensors(cluster, 0), export_tensors(cluster, cluster.close_round())
    changed_names = {name for name in base if not torch.equal(base[name], merged[name])}
    assert changed_names == {f"model.layers.0.mlp.experts.{expert}.down_proj.weight" for expert in range(EXPERT_COUNT)}


def test_inspect_shows_each_role_and_guesses_nothing(tmp_path):
    create_model("qwen2", 0, torch.bfloat16).save_pretrained(tmp_path)

    def run_inspect(*options):
        return subprocess.run([find_binary(), "model", "inspect", tmp_path, *options], capture_output=True, text=True)

    for options in ((), ("--preset=qwen-moe",)):
        result = run_inspect(*options)
        assert result.returncode == 2 and "--backbone frozen" in result.stderr
    report = json.loads(run_inspect("--preset=qwen-moe", "--backbone=frozen", "--json").stdout)
    roles = {tensor["name"]: tensor["role"] for tensor in report["tensors"]}
    default_report = json.loads(run_inspect("--backbone=frozen", "--json").stdout)
    assert {tensor["name"]: tensor["role"] for tensor in default_report["tensors"]} == roles
    assert roles.keys() == load_file(tmp_path / "model.safetensors").keys()
    assert roles["model.layers.1.mlp.experts.2.gate_proj.weight"] == {"kind": "expert", "expert": 6}
    assert roles["model.layers.1.mlp.shared_expert_gate.weight"] == {"kind": "frozen"}
    assert (report["expert_count"], report["largest_expert_bytes"], report["gate_bytes"]) == (8, 3 * 8 * 16 * 4, 512)
    assert "router of 4 to 7" in run_inspect("--preset=qwen-moe", "--backbone=frozen").stdout


@pytest.mark.parametrize("class_name", ["JetMoeForCausalLM", "Llama4ForCausalLM"])
def test_counts_of_experts_that_receive_sorted_tokens(start_cluster, tmp_path, class_name):
    model_class, expected_counts = getattr(transformers, class_name), Counter()
    sizes = {"num_hidden_layers": 1, "head_dim": 8, "kv_channels": 8, "use_cache": False}
    model = model_class(model_class.config_class(**MIXTRAL | sizes))
    model.save_pretrained(tmp_path / "initial")
    batch = create_batch("mixtral", 1)
    routers = sorted((name, module) for name, module in model.named_modules() if name.endswith(".router"))
    for layer, (_, router) in enumerate(routers):

        def count_choices(_, __, output, layer=layer):
            choices = output[-1].topk(2).indices[batch["attention_mask"].flatten().bool()]
            expected_counts.update((layer * EXPERT_COUNT + choices).flatten().tolist())

        router.register_forward_hook(count_choices)
    cluster = start_cluster(tmp_path / "initial", "--preset=fused", "--backbone=frozen")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        training_round = next(site.iterate_rounds())
        model(**batch).loss.backward()
        assert training_round.get_token_counts() == expected_counts


@pytest.mark.parametrize("imaged_count", [1, 63, 64])
def test_vision_tower_counts_the_patients_that_have_an_image(start_cluster, tmp_path, imaged_count):
    vision = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "image_size": 16, "patch_size": 4}
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(num_hidden_layers=2, **vision),
        text_config=transformers.MixtralConfig(**MIXTRAL | {"num_hidden_layers": 1}),
        image_token_index=47,
    )
    torch.manual_seed(0)
    model, token_ids = transformers.LlavaForConditionalGeneration(config), torch.randint(2, 47, (80, 40))
    for image in range(min(80, 2 * imaged_count)):
        token_ids[image % imaged_count, 16 * (image // imaged_count) :][:16] = 47
    model.save_pretrained(tmp_path / "initial", save_original_format=False)
    cluster = start_cluster(tmp_path / "initial", "--preset=fused", "--backbone=shared", has_floors=True)
    keys, has_image = ("*.vision_tower", "*.multi_modal_projector"), torch.arange(80) < imaged_count
    model.lm_head.requires_grad_(False)
    shared = {"": "all_rows"} | dict.fromkeys(keys, "named_rows")
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=shared) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records(range(80), rows=dict.fromkeys(keys, has_image))
        model(pixel_values=torch.randn(image + 1, 3, 16, 16), input_ids=token_ids, labels=token_ids).loss.backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        assert training_round.submit().status == "accepted"
    base, published = export_tensors(cluster, 0), export_tensors(cluster, cluster.close_round())
    for part in ("vision_tower", "multi_modal_projector"):
        assert any(part in name and not torch.equal(base[name], published[name]) for name in base) == (
            imaged_count == 64
        )
