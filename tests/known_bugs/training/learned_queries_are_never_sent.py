"""UB6: learned queries that are the `weight` of an `nn.Embedding` are discarded in every round, without an error.

Every synthetic patient trains every query. The control reads the same rows by calling the embedding with `arange`.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script
from single_round import PATIENT_COUNT, publish_round
from torch import Tensor, nn


class QueryClassifier(MixtureClassifier):
    def __init__(self, reads_weight: bool) -> None:
        super().__init__(feature_count=4)
        self.queries, self.pooling = nn.Embedding(5, 32), nn.MultiheadAttention(32, 4, batch_first=True)
        self.reads_weight = reads_weight

    def forward(self, features: Tensor) -> Tensor:
        hidden = self.encoder(features.view(-1, 4, 4))
        queries = self.queries.weight if self.reads_weight else self.queries(torch.arange(5))
        pooled, _ = self.pooling(queries.expand(len(features), -1, -1), hidden, hidden)
        return self.head(self.mix_experts(self.norm(pooled.mean(1))))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels) = QueryClassifier(not is_control), create_cohort(PATIENT_COUNT, seed=0)
    initial = model.queries.weight.detach().clone()
    if (deltas := publish_round(model, [features], labels)) is None:
        return False
    trained_norm, published_norm = (model.queries.weight - initial).norm(), deltas["queries.weight"].norm()
    print(f"the queries changed by {trained_norm:.6f} at the site, and by {published_norm:.6f} in version 1")
    return bool(trained_norm > 0 and published_norm == 0)


run_script(has_bug)
