"""SA3: a model that masks words of each note in `forward` is refused for misplaced rows, although it moves no row.

It reads the notes with `tolist`, and draws one permutation of each note's length from torch's generator. The control
reads only the lengths with `tolist`, and draws the same masks.
"""

import torch
from harness import MixtureClassifier, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch

PADDING_WORD, MASK_WORD = 0, 1


class NoteClassifier(MixtureClassifier):
    def __init__(self, is_control: bool) -> None:
        super().__init__()
        self.embedding, self.is_control = nn.Embedding(48, 16), is_control

    def forward(self, notes: Tensor) -> Tensor:
        if self.is_control:
            lengths = (notes != PADDING_WORD).sum(1).tolist()
        else:
            lengths = [len(words) - words.count(PADDING_WORD) for words in notes.tolist()]
        is_masked = torch.zeros(notes.shape, dtype=torch.bool)
        for row, length in enumerate(lengths):
            is_masked[row, torch.randperm(length)[: round(0.15 * length)]] = True
        return super().forward(self.embedding(notes.masked_fill(is_masked, MASK_WORD)).mean(1))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, labels = NoteClassifier(is_control), torch.randint(3, (1024,))
    notes = torch.randint(2, 48, (1024, 40)) * (torch.arange(40) < torch.randint(10, 41, (1024, 1)))
    optimizer, dataset = torch.optim.SGD(model.parameters(), lr=0.1), torch.utils.data.TensorDataset(notes, labels)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(3):
                    for batch, batch_labels in training_round.iterate_batches(dataset, range(1024), batch_size=32):
                        take_step(optimizer, cross_entropy(model(batch), batch_labels))
                    print("status", training_round.submit().status)
                    cluster.close_round()
        except moefed.ModelMismatchError as error:
            print(f"ModelMismatchError: {error}")
            return True
    return False


run_script(has_bug)
