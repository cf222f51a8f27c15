"""`upcycle` on transformers' dense classes, with small random configurations and synthetic records."""

import re
from functools import partial

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from torch import nn

import moefed.torch
from moefed.errors import InvalidInputError, ModelMismatchError
from moefed.torch import load_upcycled, upcycle

ENCODER = {"hidden_size": 16, "intermediate_size": 24, "num_hidden_layers": 2, "num_attention_heads": 2}
TEXT = {"vocab_size": 48, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 1}
CONFIGURATIONS = {
    "BertForSequenceClassification": ENCODER | TEXT | {"initializer_range": 0.2},
    "DistilBertForSequenceClassification": TEXT | {"dim": 16, "hidden_dim": 24, "n_layers": 2, "n_heads": 2},
    "GPT2LMHeadModel": TEXT | {"n_embd": 16, "n_layer": 2, "n_head": 2},
    "LlamaForCausalLM": ENCODER | TEXT,
    "OPTForCausalLM": TEXT | {"hidden_size": 16, "ffn_dim": 24, "num_hidden_layers": 2, "num_attention_heads": 2},
    "ViTForImageClassification": ENCODER | {"image_size": 8, "patch_size": 4},
}
BERT = "BertForSequenceClassification"


def create_dense_model(class_name):
    torch.manual_seed(0)
    model_class = getattr(transformers, class_name)
    return model_class(model_class.config_class(**CONFIGURATIONS[class_name])).eval()


def create_inputs(model, row_count):
    generator = torch.Generator().manual_seed(1)
    if model.main_input_name == "pixel_values":
        return torch.randn(row_count, 3, 8, 8, generator=generator)
    return torch.randint(2, 48, (row_count, 7), generator=generator)


def compute_loss(model, inputs):
    logits = model(inputs).logits.flatten(0, -2)
    return nn.functional.cross_entropy(logits, torch.ones(len(logits), dtype=torch.long))


def list_trainable_names(model):
    return {name for name, parameter in model.named_parameters() if parameter.requires_grad}


def check_export(cluster, directory, site_model):
    """The export equals the site's model, and differs from version 0 only in trainable modules."""
    cluster.export_model(1, directory / "export")
    exported, initial = load_upcycled(directory / "export"), load_upcycled(directory / "initial")
    torch.testing.assert_close(exported.state_dict(), site_model.state_dict(), rtol=0, atol=0)
    changed_names = {
        name for name, value in initial.named_parameters() if not value.equal(exported.get_parameter(name))
    }
    # A classifier's last layer trains one token of each record, which may leave an expert unused.
    required_names = {name for name in list_trainable_names(initial) if not re.search(r"(layers?|h)\.1\.", name)}
    assert required_names <= changed_names <= list_trainable_names(initial)
    inputs = create_inputs(initial, 16)
    assert compute_loss(exported, inputs) < compute_loss(initial, inputs)


@pytest.mark.parametrize("class_name", CONFIGURATIONS)
def test_outputs_are_unchanged_and_only_load_upcycled_loads_the_model(class_name, tmp_path):
    model = create_dense_model(class_name)
    expected = model(inputs := create_inputs(model, 5)).logits
    upcycle(model, [-2, -1], expert_count=4)
    torch.testing.assert_close(model(inputs).logits, expected)
    head_names = {name for name in list_trainable_names(model) if ".experts." not in name and ".gate." not in name}
    assert head_names == {name for name, _ in model.named_parameters() if "classifier" in name}
    with torch.no_grad():
        for name in sorted(list_trainable_names(model)):
            model.get_parameter(name).normal_(std=0.3)
    model.save_pretrained(tmp_path)
    loaded = load_upcycled(tmp_path)
    assert loaded(inputs).logits.equal(model(inputs).logits)
    assert (type(loaded), list_trainable_names(loaded)) == (type(model), list_trainable_names(model))
    assert load_upcycled(tmp_path, dtype=torch.bfloat16)(inputs).logits.dtype == torch.bfloat16
    with pytest.raises(RuntimeError, match="mismatch"):
        type(model).from_pretrained(tmp_path)


def test_sample_inputs_balance_the_routers():
    def count_unused_experts(**options):
        model, choices = create_dense_model(BERT), []
        nn.init.constant_(model.bert.encoder.layer[0].attention.output.LayerNorm.bias, 5)
        expected = model(inputs).logits
        assert upcycle(model.train(), [0], expert_count=8, **options).training
        gate = model.bert.encoder.layer[0].intermediate.gate
        gate.register_forward_hook(lambda _module, _inputs, logits: choices.append(logits.topk(2).indices))
        torch.testing.assert_close(model.eval()(inputs).logits, expected)
        return 8 - len(choices[0].unique())

    inputs = create_inputs(create_dense_model(BERT), 40)
    assert count_unused_experts() > 0
    assert count_unused_experts(sample_inputs={"input_ids": inputs, "attention_mask": torch.ones_like(inputs)}) == 0


def test_missing_tensor_is_not_initialized_randomly(tmp_path):
    upcycle(create_dense_model(BERT), [-1], expert_count=2).save_pretrained(tmp_path)
    tensors = load_file(path := tmp_path / "model.safetensors")
    save_file({name: tensor.clone() for name, tensor in tensors.items() if ".experts.1.down" not in name}, path)
    with pytest.raises(ModelMismatchError, match=r"missing_keys .*experts\.1\.down"):
        load_upcycled(tmp_path)


def test_plain_module_is_upcycled_by_path_unless_it_mixes_tokens():
    feed_forward = nn.Sequential(nn.Linear(4, 8), nn.GELU(), nn.Linear(8, 4))
    model = nn.Sequential(nn.Sequential(nn.Linear(4, 4), nn.Softmax(dim=-2)), feed_forward, nn.Linear(4, 2))
    expected = model(inputs := torch.randn(3, 5, 4))
    for arguments, expected_message in [
        ({"layers": ["1", "0"]}, "module 0 cannot be upcycled"),
        ({"layers": ["2"]}, "module 2 cannot be upcycled"),
        ({"layers": [-1]}, "layers has -1"),
        ({"layers": ["1"], "top_k": 1}, "top_k is 1"),
        ({"layers": ["1"], "shared_modules": ["head"]}, "shared_modules has"),
    ]:
        with pytest.raises(InvalidInputError, match=expected_message):
            upcycle(model, expert_count=3, **arguments)
        assert model[1] is feed_forward
    torch.testing.assert_close(upcycle(model, ["1"], expert_count=3)(inputs), expected)
    assert len(list_trainable_names(model)) == len(list(model.parameters())) == 17


@pytest.mark.parametrize("class_name", [BERT, "GPT2LMHeadModel", "ViTForImageClassification"])
def test_own_loop_meets_the_floors_without_layout_options(class_name, start_cluster, tmp_path):
    upcycle(create_dense_model(class_name), [0, 1], expert_count=3).save_pretrained(tmp_path / "initial")
    cluster, model = start_cluster(tmp_path / "initial", has_floors=True), load_upcycled(tmp_path / "initial")
    inputs, optimizer = create_inputs(model, 600), torch.optim.SGD(model.parameters(), lr=0.1)
    shared = dict.fromkeys(model.config.moefed_upcycling["shared_modules"], "all_rows")
    with moefed.torch.Site(cluster.get_site_config(0), model, shared=shared) as site:
        training_round = next(site.iterate_rounds())
        for _ in range(3):  # A router has no gradient while its experts are equal.
            training_round.add_records(range(len(inputs)))
            optimizer.zero_grad()
            compute_loss(model, inputs).backward()
            optimizer.step()
        assert training_round.submit().status == "accepted"
        site.load_latest(cluster.close_round())
    check_export(cluster, tmp_path, model)


def test_private_loop_trains_the_experts_and_the_head(start_cluster, tmp_path):
    upcycle(model := create_dense_model(BERT), [0], expert_count=3).save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", has_floors=True)
    with cluster.get_site_config(0).open("a") as kit:
        kit.write("epsilon = 1e8\n")
    with moefed.torch.Site(cluster.get_site_config(0), partial(load_upcycled, tmp_path / "initial")) as site:
        training_round = next(site.iterate_rounds())
        training_round.train_patients(dict(enumerate(create_inputs(model, 30).split(1))), compute_loss)
        assert training_round.submit().status == "accepted"
        site.load_latest(cluster.close_round())
        site.copy_weights(model)
    check_export(cluster, tmp_path, model)
