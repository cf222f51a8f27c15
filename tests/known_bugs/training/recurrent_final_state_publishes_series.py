"""UB1: an LSTM whose `h_n` is used counts zero-filled series as records, and publishes the one real series.

Only one synthetic patient has a series of two measurements. The control reads the same values from the LSTM's first
output, `output[:, -1]`, instead of `h_n[-1]`.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, PLANTED_PATIENT, publish_round
from torch import Tensor, nn


class SeriesClassifier(MixtureClassifier):
    def __init__(self, uses_final_state: bool) -> None:
        super().__init__()
        self.series_encoder, self.uses_final_state = nn.LSTM(24, 32, batch_first=True), uses_final_state

    def forward(self, features: Tensor, series: Tensor) -> Tensor:
        output, (final_state, _) = self.series_encoder(series)
        hidden = self.encoder(features) + (final_state[-1] if self.uses_final_state else output[:, -1])
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), series = create_cohort(PATIENT_COUNT, seed=0), torch.zeros(PATIENT_COUNT, 2, 24)
    series[PLANTED_PATIENT] = record = torch.randn(2, 24)
    deltas = publish_round(SeriesClassifier(not is_control), [features, series], labels)
    if deltas is None or not (delta := deltas["series_encoder.weight_ih_l0"]).any():
        return False
    share = (record @ torch.linalg.svd(delta).Vh[:2].T).norm() / record.norm()
    print(f"share of the patient's measurements in the delta's first two right singular vectors: {share:.6f}")
    return True


run_script(has_bug)
