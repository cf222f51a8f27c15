"""A planted synthetic record can be read from the difference of two published versions only if the floors are off."""

import copy

import pytest
import torch
from torch import nn

import moefed.torch
from plain_model import export_tensors
from planted_notes import EXPERT_COUNT, WORD_COUNT, create_mixtral, measure_decoded_share

pytestmark = pytest.mark.parametrize("has_floors", [False, True])

RECORD_COUNT, PIXEL_COUNT, COMMON_WORD_COUNT = 320, 256, 8
RARE_WORDS = [50, 90, 130]


def train_round(cluster, model, optimizer_name, batches, compute_loss, shared=None, named_rows=None):
    """Return the receipt, and the change of each published tensor."""
    with moefed.torch.Site(
        cluster.get_site_config(0), model, moefed.torch.UploadPolicy(assumed_uplink_mbps=1e4), shared=shared
    ) as site:
        training_round = next(site.iterate_rounds())
        learning_rate = {"SGD": 0.1, "Adam": 1e-4}[optimizer_name]
        optimizer = getattr(torch.optim, optimizer_name)(model.parameters(), learning_rate)
        for rows in batches:
            training_round.add_records(rows, rows={key: mask[rows] for key, mask in (named_rows or {}).items()})
            optimizer.zero_grad()
            compute_loss(rows).backward()
            optimizer.step()
        receipt = training_round.submit()
    base = export_tensors(cluster, 0)
    published = export_tensors(cluster, cluster.close_round()) if receipt.is_acknowledged else base
    return receipt, {name: published[name] - base[name] for name in base}


class ImageModel(nn.Module):
    """Only a record whose second expert is 4 has a second image, which `rare_encoder` reads."""

    def __init__(self):
        super().__init__()
        self.embedding, self.rare_encoder = nn.EmbeddingBag(200, 8), nn.Linear(PIXEL_COUNT, 8)
        self.gate = nn.Linear(PIXEL_COUNT, 5)
        self.experts = nn.ModuleList(nn.Linear(PIXEL_COUNT, 8) for _ in range(5))

    def forward(self, images, words, choices):
        weights = self.gate(images).gather(1, choices).softmax(-1)
        output = self.embedding(words.flatten(), torch.arange(len(words)) * words.shape[1])
        for index, expert in enumerate(self.experts):
            rows, ranks = torch.where(choices == index)
            output = output.index_add(0, rows, expert(images[rows]) * weights[rows, ranks, None])
        return output.index_add(0, rows, self.rare_encoder(images[rows]))


@pytest.mark.parametrize("optimizer_name", ["SGD", "Adam"])
def test_augmented_image_in_an_expert_a_router_and_an_encoder(start_cluster, has_floors, optimizer_name):
    torch.manual_seed(0)
    model, images, labels = ImageModel(), torch.randn(RECORD_COUNT, PIXEL_COUNT), torch.randint(8, (RECORD_COUNT,))
    words, choices = torch.randint(COMMON_WORD_COUNT, (RECORD_COUNT, 6)), torch.tensor([[0, 1], [2, 3]] * 160)
    words[0, :3], choices[0] = torch.tensor(RARE_WORDS), torch.tensor([2, 4])

    def compute_loss(rows):
        augmented_images = images[rows] + 0.3 * torch.randn(len(rows), PIXEL_COUNT)
        losses = nn.functional.cross_entropy(
            model(augmented_images, words[rows], choices[rows]), labels[rows], reduction="none"
        )
        return (losses / torch.where(rows == 0, 50, 1)).mean() / 10

    # Each epoch has 50 augmentations of record 0, which together weigh as much as any other record.
    epoch = torch.arange(-49, RECORD_COUNT).clamp(min=0)
    batches = torch.cat([epoch[torch.randperm(len(epoch))] for _ in range(2)]).split(41)
    cluster = start_cluster(model, "--backbone=shared", has_floors=has_floors)
    shared, named_rows = {"embedding": "all_rows", "rare_encoder": "named_rows"}, {"rare_encoder": choices[:, 1] == 4}
    receipt, deltas = train_round(cluster, model, optimizer_name, batches, compute_loss, shared, named_rows)

    router = deltas["gate.weight"]
    candidates = {name: deltas[name] for name in ("experts.4.weight", "rare_encoder.weight")} | {"row": router[4:]}
    if optimizer_name == "SGD":
        # The closest vector in the span of the other rows, which covers the sum of all of them and of any group.
        _, singular_values, basis = torch.linalg.svd(router[:4], full_matrices=False)
        basis = basis[singular_values > 1e-4 * singular_values[0]]
        candidates["other rows"] = (basis.T @ (basis @ images[0]))[None]
    for name, rows in candidates.items():
        similarity = torch.cosine_similarity(rows, images[:1]).abs().max()
        assert similarity < 0.4 if has_floors else similarity > 0.7, name
    changed_words = deltas["embedding.weight"].any(1).nonzero().flatten().tolist()
    assert changed_words == [*range(COMMON_WORD_COUNT), *([] if has_floors else RARE_WORDS)]
    assert receipt.selection.tokens.keys() >= {0, 1, 2, 3} and router[:4].any(1).all()


@pytest.mark.parametrize(("width", "note_count"), [(1024, 80), (64, 240)])
def test_note_through_mixtral(start_cluster, tmp_path, has_floors, width, note_count):
    """Both sites exceed the floor on records. Only the second also exceeds the floor on positions."""
    torch.manual_seed(0)
    base_model, notes = create_mixtral(width), torch.randint(WORD_COUNT, (note_count, 10))
    base_model.save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=frozen", has_floors=has_floors)
    model, batches = copy.deepcopy(base_model), torch.arange(note_count).chunk(2)
    receipt, deltas = train_round(cluster, model, "SGD", batches, lambda it: model(notes[it], labels=notes[it]).loss)
    name = "model.layers.0.block_sparse_moe.experts.{}.w1.weight"
    share = measure_decoded_share(base_model, {it: deltas[name.format(it)] for it in range(EXPERT_COUNT)}, notes[0])
    assert share > 0.8 if width == 1024 and not has_floors else share < 0.25
    assert len(receipt.selection.tokens) == (0 if width == 1024 and has_floors else EXPERT_COUNT)


def test_note_through_a_layer_that_trains_only_its_last_token(start_cluster, tmp_path, has_floors):
    """Each expert has fewer positions than its width, and is sent. No prefix of a note is among its inputs."""
    torch.manual_seed(0)
    base_model, notes = create_mixtral(256), torch.randint(WORD_COUNT, (240, 10))
    base_model.save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=frozen", has_floors=has_floors)
    model, batches = copy.deepcopy(base_model), torch.arange(len(notes)).chunk(2)

    def compute_loss(rows):
        return nn.functional.cross_entropy(model(notes[rows]).logits[:, -1], rows % 2)

    receipt, deltas = train_round(cluster, model, "SGD", batches, compute_loss)
    name = "model.layers.0.block_sparse_moe.experts.{}.w1.weight"
    input_deltas = {expert: deltas[name.format(expert)] for expert in range(EXPERT_COUNT)}
    assert len(receipt.selection.tokens) == EXPERT_COUNT
    assert measure_decoded_share(base_model, input_deltas, notes[0]) < 0.25


def test_rare_words_in_a_shared_embedding_and_output_layer(start_cluster, tmp_path, has_floors):
    torch.manual_seed(0)
    model, notes = create_mixtral(16), torch.randint(COMMON_WORD_COUNT, (RECORD_COUNT, 6))
    notes[0, 1:4] = torch.tensor(RARE_WORDS)
    model.lm_head.weight.data *= 0.01
    model.save_pretrained(tmp_path / "initial")
    cluster = start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=shared", has_floors=has_floors)
    batches = [torch.arange(RECORD_COUNT)]
    arguments = cluster, model, "SGD", batches, lambda it: model(notes[it], labels=notes[it]).loss, {"": "all_rows"}
    if has_floors:
        with pytest.raises(moefed.ModelMismatchError, match=r"'lm_head'\).requires_grad_\(False\)"):
            train_round(*arguments)
        model.lm_head.requires_grad_(False)
    _, deltas = train_round(*arguments)
    assert deltas["lm_head.weight"].any() != has_floors
    for name in ("model.embed_tokens.weight", "lm_head.weight")[: 2 - has_floors]:
        common_rows, other_rows = deltas[name].split([COMMON_WORD_COUNT, WORD_COUNT - COMMON_WORD_COUNT])
        outliers = COMMON_WORD_COUNT + (other_rows - other_rows.median(0).values).norm(dim=1).topk(3).indices
        assert common_rows.any(1).all()
        assert not other_rows.any() if has_floors else sorted(outliers.tolist()) == RARE_WORDS
    assert deltas["model.layers.0.self_attn.v_proj.weight"].any()
