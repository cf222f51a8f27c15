"""VC6: a linear layer raises RecursionError if a loop has built its input with 1,200 calls of `torch.cat`.

`forward` appends each time step's state of its synthetic patients. The control concatenates a list once.
"""

from functools import reduce

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import publish_round
from torch import Tensor, nn


class TrajectoryClassifier(MixtureClassifier):
    def __init__(self, appends_states: bool) -> None:
        super().__init__()
        self.readout, self.appends_states = nn.Linear(2, 1), appends_states

    def forward(self, features: Tensor) -> Tensor:
        hidden = self.encoder(features)
        states = [(hidden[:, None, :2] * 0.999**step).tanh() for step in range(1200)]
        trajectory = reduce(lambda *pair: torch.cat(pair, 1), states) if self.appends_states else torch.cat(states, 1)
        return self.head(self.mix_experts(self.norm(hidden) + self.readout(trajectory).mean(1)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    features, labels = create_cohort(256, seed=0)
    try:
        return publish_round(TrajectoryClassifier(not is_control), [features], labels, batch_size=128) is None
    except RecursionError as error:
        print(f"the forward pass raised {error!r}")
        return True


run_script(has_bug)
