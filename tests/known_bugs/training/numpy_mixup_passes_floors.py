"""L6b: an expert that one patient trained is published, because NumPy mixes its rows into other patients' rows.

The control mixes each row with itself.
"""

import harness
import numpy as np
import torch
from rare_expert import RareExpertClassifier, is_rare_expert_published
from torch.nn.functional import cross_entropy


class MixupClassifier(RareExpertClassifier):
    def __init__(self, row_shift):
        super().__init__()
        self.row_shift = row_shift

    def forward(self, features, labels):
        partner_features = torch.from_numpy(np.roll(features.numpy(), self.row_shift, axis=0))
        logits = super().forward(0.1 * features + 0.9 * partner_features)
        return 0.1 * cross_entropy(logits, labels) + 0.9 * cross_entropy(logits, labels.roll(self.row_shift))


def has_bug(is_control):
    return is_rare_expert_published(MixupClassifier(row_shift=0 if is_control else 1))


harness.run_script(has_bug)
