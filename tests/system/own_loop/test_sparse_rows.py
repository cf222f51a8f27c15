"""The row or column of a code that few patients have is never sent, and a vocabulary's output layer is refused."""

import copy

import pytest
import torch
import transformers
from torch import nn
from torch.nn.functional import cross_entropy, one_hot

import moefed.torch
from system.harness.local_cluster import read_version
from system.harness.models import MixtureClassifier, copy_state, create_language_model, create_notes, take_step
from system.own_loop.study import (
    PATIENT_COUNT,
    PLANTED_PATIENT,
    PUBLIC,
    QWEN,
    BranchClassifier,
    Cohort,
    Study,
    add_branch_output,
    assert_same_weights,
    submit_round,
    train_on_notes,
)

CODE_COUNT, COMMON_CODE_COUNT, RARE_CODE = 40, 20, 33


def create_code_cohort(rare_patients=(PLANTED_PATIENT,), **keywords):
    cohort = Cohort(**keywords)
    codes = (torch.rand(cohort.row_count, CODE_COUNT) < 0.3) * (torch.arange(CODE_COUNT) < COMMON_CODE_COUNT).float()
    codes[list(rare_patients), RARE_CODE] = 1
    cohort.extra_inputs = [codes]
    return cohort


def create_table():
    return nn.ParameterDict({"weight": 0.1 * torch.randn(CODE_COUNT, 32), "scale": torch.ones(1)})


def create_convolution_with_descriptions():
    def encode_codes(convolution, hidden, codes):
        hidden, keys = hidden + convolution(codes[..., None])[..., 0], convolution(descriptions.mT).mean(2)
        return hidden + (hidden @ keys.T).softmax(1) @ keys

    descriptions = one_hot(torch.randint(COMMON_CODE_COUNT, (6, 5)), CODE_COUNT).float()
    return BranchClassifier(nn.Conv1d(CODE_COUNT, 32, 1), encode_codes)


def create_pretrained_model():
    class PretrainedClassifier(transformers.PreTrainedModel):
        config_class = transformers.PretrainedConfig
        mix_experts, forward = MixtureClassifier.mix_experts, BranchClassifier.forward
        apply_branch = staticmethod(add_branch_output)

    model = PretrainedClassifier(transformers.PretrainedConfig())
    for name, module in BranchClassifier(nn.Linear(CODE_COUNT, 32)).named_children():
        model.add_module(name, module)
    return model


# Each entry creates a model, and gives the axis of `branch.weight` that the codes index.
CODE_READERS = {
    "linear_layer": (lambda: BranchClassifier(nn.Linear(CODE_COUNT, 32)), 1),
    "concatenation_with_trained_values": (
        lambda: BranchClassifier(
            nn.Linear(CODE_COUNT + 32, 32), lambda layer, hidden, codes: layer(torch.cat([codes, hidden], 1))
        ),
        1,
    ),
    "input_with_gradient": (
        lambda: BranchClassifier(
            nn.Linear(CODE_COUNT, 32), lambda layer, hidden, codes: hidden + layer(codes.requires_grad_())
        ),
        1,
    ),
    "pretrained_model": (create_pretrained_model, 1),
    "convolution_with_descriptions": (create_convolution_with_descriptions, 1),
    "table_with_learned_scale": (
        lambda: BranchClassifier(
            create_table(), lambda table, hidden, codes: hidden + (codes * table.scale) @ table.weight
        ),
        0,
    ),
    "einsum": (
        lambda: BranchClassifier(
            create_table(), lambda table, hidden, codes: hidden + torch.einsum("rc,cw->rw", codes, table.weight)
        ),
        0,
    ),
}


def assert_only_rare_code_is_withheld(published, initial, trained, code_axis):
    expected = trained["branch.weight"].clone()
    rare_values = [tensors["branch.weight"].select(code_axis, RARE_CODE) for tensors in (published, initial, trained)]
    assert rare_values[0].equal(rare_values[1])
    assert not rare_values[2].equal(rare_values[1])
    expected.select(code_axis, RARE_CODE).copy_(rare_values[1])
    assert_same_weights(published, {**trained, "branch.weight": expected})


@pytest.mark.parametrize("case", CODE_READERS)
def test_code_of_one_patient_is_withheld(case):
    create_model, code_axis = CODE_READERS[case]
    model, cohort = create_model(), create_code_cohort()
    initial, trained = copy_state(model), cohort.train_plain_copy(model)
    study = Study(nn.ModuleDict(dict(model.named_children())))
    assert "branch.weight" in submit_round(study, model, cohort).withheld_tensors
    assert_only_rare_code_is_withheld(study.publish_version(), initial, trained, code_axis)


@pytest.mark.parametrize("case", ["linear_layer", "einsum"])
@pytest.mark.parametrize(("rare_patient_count", "epoch_count"), [(7, 1), (7, 3), (1, 9), (8, 1)])
def test_code_needs_eight_patients_in_any_number_of_epochs(case, rare_patient_count, epoch_count):
    create_model, code_axis = CODE_READERS[case]
    model, cohort = create_model(), create_code_cohort(range(0, 64 * rare_patient_count, 64))
    study, initial, cohort.batches = Study(model), copy_state(model), cohort.batches * epoch_count
    submit_round(study, model, cohort)
    published, trained = study.publish_version(), model.state_dict()
    if rare_patient_count == 8:
        assert_same_weights(published, trained)
    else:
        assert (
            published["branch.weight"]
            .select(code_axis, RARE_CODE)
            .equal(initial["branch.weight"].select(code_axis, RARE_CODE))
        )
        assert not published["head.weight"].equal(initial["head.weight"])


@pytest.mark.parametrize("case", ["linear_layer", "einsum"])
def test_carried_rounds_do_not_send_a_code_of_two_patients(case):
    create_model, code_axis = CODE_READERS[case]
    model, cohort = create_model(), create_code_cohort([7, 47], row_count=80)
    study, initial, other_model = Study(model, site_count=2), copy_state(model), copy.deepcopy(model)
    other_model.requires_grad_(False).experts.requires_grad_(True)
    for rows in torch.arange(80).split(40):
        cohort.batches = rows.split(4) * 4
        submit_round(study, model, cohort)
        submit_round(study, other_model, create_code_cohort(), site_index=1)
        version = study.cluster.close_round()
    delta = read_version(study.cluster, version)["branch.weight"] - initial["branch.weight"]
    assert not delta.select(code_axis, RARE_CODE).any()


def read_uneven_visits(layer, hidden, codes):
    """The rare code's patient has 17 of its batch's 32 visits."""
    rows = torch.arange(len(codes)).repeat_interleave(1 + 16 * codes[:, RARE_CODE].long())
    return hidden.index_add(0, rows, layer(codes[rows]))


UNMEASURED_READERS = {
    "vector": (
        lambda: nn.ParameterDict({"weight": torch.randn(CODE_COUNT)}),
        lambda table, hidden, codes: hidden + hidden.roll(1, 1) * (codes @ table.weight)[:, None],
    ),
    "uneven_visits": (lambda: nn.Linear(CODE_COUNT, 32), read_uneven_visits),
    "square_sequence_first_batch": (
        lambda: nn.Linear(CODE_COUNT, 32),
        lambda layer, hidden, codes: hidden + layer(codes.expand(16, -1, -1)).mean(0),
    ),
}


@pytest.mark.parametrize("case", UNMEASURED_READERS)
def test_code_of_one_patient_is_withheld_in_other_shapes(case):
    create_branch, apply_branch = UNMEASURED_READERS[case]
    study = Study(model := BranchClassifier(create_branch(), apply_branch))
    submit_round(study, model, create_code_cohort(batch_size=16))
    delta = study.publish_deltas()["branch.weight"]
    assert delta.any()
    assert not delta[..., RARE_CODE].any()


def test_selected_trial_has_no_words_of_a_later_trial():
    """One patient of the first trial has the rare code, and 64 patients of the second."""
    model, cohort = BranchClassifier(nn.Linear(CODE_COUNT, 32)), create_code_cohort([7, *range(512, 576)])
    study, initial = Study(model), copy_state(model)
    with study.open_round(model) as training_round:
        cohort.train_model(model, training_round, cohort.batches[:8])
        selected_state = copy_state(model)
        model.load_state_dict(initial)
        cohort.train_model(model, training_round, cohort.batches[8:])
        model.load_state_dict(selected_state)
        training_round.submit()
    assert_only_rare_code_is_withheld(study.publish_version(), initial, selected_state, code_axis=1)


def compute_answer_loss(model, notes):
    return cross_entropy(model(notes).logits[:, -1], 40 + notes[:, -1] % 2)


def compute_chunked_loss(model, notes):
    chunks = model.model(notes).last_hidden_state[:, :-1].flatten(0, 1).split(100)
    return cross_entropy(torch.cat([model.lm_head(chunk) for chunk in chunks]), notes[:, 1:].flatten())


@pytest.mark.parametrize("is_tied", [False, True])
def test_output_layer_of_a_language_model_is_refused_until_frozen(is_tied):
    model, notes = create_language_model(tie_word_embeddings=is_tied), create_notes(512, seed=0)
    study = Study(model, QWEN)
    with study.expect_refusal(moefed.ModelMismatchError, r"requires_grad_\(False\)"):
        study.open_site(model)
    with study.expect_refusal(moefed.ModelMismatchError, r"requires_grad_\(False\)"):
        model.lm_head.requires_grad_(False)
        with study.open_round(model) as training_round:
            model.lm_head.requires_grad_(True)
            train_on_notes(model, training_round, notes)
            training_round.submit()
    model.lm_head.requires_grad_(False)
    with study.open_round(model) as training_round:
        train_on_notes(model, training_round, notes)
        assert training_round.submit().withheld_tensors == {}
    published = study.publish_version()
    assert_same_weights(published, {name: tensor for name, tensor in model.state_dict().items() if name in published})


@pytest.mark.parametrize("compute_loss", [compute_answer_loss, compute_chunked_loss])
def test_output_layer_of_public_data_is_published_whole(compute_loss):
    model, notes = create_language_model(vocab_size=2000), torch.randint(30, (512, 12))
    study, optimizer = Study(model, QWEN, PUBLIC), torch.optim.SGD(model.parameters(), lr=0.3)
    with study.open_round(model) as training_round:
        for batch in notes.split(32):
            take_step(optimizer, compute_loss(model, batch))
        training_round.submit()
    assert_same_weights(study.publish_version(), {"lm_head.weight": model.lm_head.weight.detach()})


@pytest.mark.parametrize(("head_count", "row_count"), [(1, 48), (1, 64), (2, 48)])
def test_output_layers_of_a_custom_model_are_refused_until_frozen(head_count, row_count):
    class WordPredictor(MixtureClassifier):
        def forward(self, words):
            hidden = self.mix_experts(self.norm(self.encoder(words)))
            return sum(head(hidden) for head in self.head)

    model, cohort = WordPredictor(), Cohort()
    model.encoder, model.head = nn.Embedding(48, 32), nn.ModuleList(nn.Linear(32, row_count) for _ in range(head_count))
    cohort.features = torch.arange(PATIENT_COUNT) % 8
    cohort.labels = cohort.features.roll(1)
    cohort.features[0], cohort.labels[0] = 40, 41
    study = Study(model)
    # A layer of the embedding's size is found without a description.
    description = moefed.torch.ModelDescription(output_layers=["head.*"]) if row_count == 64 else None
    for head in model.head:
        with study.expect_refusal(moefed.ModelMismatchError, r"requires_grad_\(False\)"):
            submit_round(study, model, cohort, description=description)
        head.requires_grad_(False)
    submit_round(study, model, cohort, description=description)
    deltas = study.publish_deltas()
    assert deltas["encoder.weight"].any(1).nonzero().flatten().tolist() == list(range(8))
    assert not any(delta.any() for name, delta in deltas.items() if name.startswith("head"))
