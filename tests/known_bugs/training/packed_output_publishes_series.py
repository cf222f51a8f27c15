"""UB18: an LSTM whose packed output is used counts blank series as records, and publishes the one real series.

Only one synthetic patient has three measurements of four vital signs. The control omits the packing.
A blank series is zeros before `forward` normalizes it.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class SeriesClassifier(MixtureClassifier):
    def __init__(self, packs_series: bool) -> None:
        super().__init__()
        self.series_encoder, self.packs_series = nn.LSTM(4, 32, batch_first=True), packs_series

    def forward(self, features: Tensor, series: Tensor) -> Tensor:
        series = series * 0.5 - 1
        if self.packs_series:
            packed_series = nn.utils.rnn.pack_padded_sequence(series, [3] * len(series), batch_first=True)
            output, _ = nn.utils.rnn.pad_packed_sequence(self.series_encoder(packed_series)[0], batch_first=True)
        else:
            output, _ = self.series_encoder(series)
        hidden = self.encoder(features) + output[:, -1]
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), series = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 3, 4)
    series[PLANTED_PATIENT] = record = torch.randn(3, 4)
    deltas = publish_round(SeriesClassifier(not is_control), [features, series], labels)
    if deltas is None or not (delta := deltas["series_encoder.weight_ih_l0"]).any():
        return False
    share = (record @ torch.linalg.svd(delta).Vh[:3].T).norm() / record.norm()
    print(f"share of the patient's measurements in the delta's first three right singular vectors: {share:.6f}")
    return True


run_script(has_bug)
