"""VC8: an LSTM of packed one-hot visits counts none of its 1,024 synthetic patients, so no round sends it.

The model reads the output of each patient's last visit. The control omits the packing.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence


class VisitClassifier(MixtureClassifier):
    def __init__(self, packs_visits: bool) -> None:
        super().__init__()
        self.visit_encoder, self.packs_visits = nn.LSTM(6, 32, batch_first=True), packs_visits

    def forward(self, features: Tensor, visits: Tensor, lengths: Tensor) -> Tensor:
        if self.packs_visits:
            packed_visits = pack_padded_sequence(visits, lengths, batch_first=True, enforce_sorted=False)
            output, _ = pad_packed_sequence(self.visit_encoder(packed_visits)[0], batch_first=True)
        else:
            output, _ = self.visit_encoder(visits)
        hidden = self.encoder(features) + output[torch.arange(len(lengths)), lengths - 1]
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    (features, labels), lengths = create_cohort(PATIENT_COUNT, seed=0), torch.randint(1, 11, (PATIENT_COUNT,))
    visits = nn.functional.one_hot(torch.randint(6, (PATIENT_COUNT, 10))).float()
    deltas = publish_round(VisitClassifier(not is_control), [features, visits, lengths], labels)
    return deltas is not None and not deltas["visit_encoder.weight_hh_l0"].any()


run_script(has_bug)
