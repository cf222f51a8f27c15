"""YB4: packed series of the usual visit type count no record, although their lengths differ.

All but 32 of 1,024 synthetic patients have only outpatient visits, 2 to 20 each. The control does not pack the batch.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn
from torch.nn.utils.rnn import pack_padded_sequence


class VisitClassifier(MixtureClassifier):
    def __init__(self, is_packed: bool) -> None:
        super().__init__()
        self.visits, self.is_packed = nn.GRU(2, 32, batch_first=True), is_packed

    def forward(self, features: Tensor, visits: Tensor, lengths: Tensor) -> Tensor:
        series = pack_padded_sequence(visits, lengths, True, enforce_sorted=False) if self.is_packed else visits
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.visits(series)[1][0])))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), lengths = create_cohort(PATIENT_COUNT, seed=0), torch.randint(2, 21, (PATIENT_COUNT,))
    visits = torch.tensor([1.0, 0.0]) * (torch.arange(20) < lengths[:, None])[..., None]
    visits[::32, 0, 1] = 1  # The second feature marks an admission.
    deltas = publish_round(VisitClassifier(not is_control), [features, visits, lengths], labels)
    return deltas is None or not deltas["visits.weight_hh_l0"].any()


run_script(has_bug)
