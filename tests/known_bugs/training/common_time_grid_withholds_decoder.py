"""VC11: a GRU that receives each patient as its initial state counts only those with unusual time points.

All but 32 of 1,024 synthetic patients have the standard follow-up times. In the control, all have them.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class ForecastClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.decoder = nn.GRU(1, 32, batch_first=True)

    def forward(self, features: Tensor, times: Tensor) -> Tensor:
        _, final_state = self.decoder(times[..., None], self.encoder(features)[None])
        return self.head(self.mix_experts(self.norm(final_state[0])))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), times = create_cohort(PATIENT_COUNT, seed=0), torch.linspace(0, 1, 10).repeat(PATIENT_COUNT, 1)
    if not is_control:
        times[::32] += 0.1 * torch.rand(32, 10)
    deltas = publish_round(ForecastClassifier(), [features, times], labels)
    return deltas is None or not deltas["decoder.weight_hh_l0"].any()


run_script(has_bug)
