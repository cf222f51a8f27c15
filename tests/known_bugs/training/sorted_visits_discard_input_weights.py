"""VC4: layers that read sparse data from sorted or selected rows never send the columns of that data.

Each of six visit types occurs in hundreds of 1,024 synthetic patients. One LSTM receives the rows sorted by length.
Another, a convolution and a linear layer receive 70% of the rows. The control passes whole batches.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class VisitClassifier(MixtureClassifier):
    def __init__(self, indexes_rows: bool) -> None:
        super().__init__()
        self.sorted_lstm, self.padded_lstm = (nn.LSTM(6, 32, batch_first=True) for _ in range(2))
        self.convolution, self.fusion, self.indexes_rows = nn.Conv1d(6, 32, 3), nn.Linear(38, 32), indexes_rows

    def forward(self, features: Tensor, visits: Tensor, padded_series: Tensor, lengths: Tensor) -> Tensor:
        order = rows = torch.arange(len(features))
        if self.indexes_rows:
            order, rows = lengths.argsort(descending=True), (lengths > 2).nonzero()[:, 0]
        hidden = self.encoder(features) + self.sorted_lstm(visits[order])[0][:, -1][order.argsort()]
        update = self.padded_lstm(padded_series[rows])[0].mean(1) + self.convolution(visits[rows].mT).mean(2)
        update = update + self.fusion(torch.cat([hidden[rows], visits[rows, 0]], 1))
        return self.head(self.mix_experts(self.norm(hidden.index_add(0, rows, update))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), lengths = create_cohort(PATIENT_COUNT, seed=0), torch.randint(10, (PATIENT_COUNT,))
    visits = nn.functional.one_hot(torch.randint(6, (PATIENT_COUNT, 9))).float()
    padded_series = nn.functional.pad(torch.randn(PATIENT_COUNT, 4, 6), (0, 0, 0, 16))
    deltas = publish_round(VisitClassifier(not is_control), [features, visits, padded_series, lengths], labels)
    assert deltas is not None
    names = "sorted_lstm.weight_ih_l0", "padded_lstm.weight_ih_l0", "convolution.weight", "fusion.weight"
    discarded_names = [name for name in names if not deltas[name][:, -6:].any()]
    print(f"tensors whose six data columns were discarded: {discarded_names}")
    return bool(discarded_names)


run_script(has_bug)
