"""VC5: each new length of an integer input, such as a graph batch's `edge_index`, permanently takes memory.

The model has an embedding, and each batch of synthetic patients has about 500,000 edges. In the control, that number
is the same in every batch.
"""

import gc

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch

MAX_RETAINED_MEGABYTES = 150


class GraphClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Embedding(4, 32)

    def forward(self, features: Tensor, codes: Tensor, edge_index: Tensor) -> Tensor:
        degrees = edge_index[0].bincount(minlength=len(features)) / edge_index.shape[1]
        hidden = self.encoder(features) + self.embedding(codes) + degrees[:, None]
        return self.head(self.mix_experts(self.norm(hidden)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, (features, labels), codes = GraphClassifier(), create_cohort(1024, seed=0), torch.randint(4, (1024,))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    with start_cluster(model, ["--backbone=shared"]) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for step, rows in enumerate(training_round.iterate_batches(range(1024), range(1024), batch_size=16)):
                    edge_index = torch.randint(16, (2, 500_000 + (0 if is_control else step)))
                    take_step(optimizer, cross_entropy(model(features[rows], codes[rows], edge_index), labels[rows]))
                print(f"status {training_round.submit().status}")
        gc.collect()
    megabytes = sum(it.nbytes for it in gc.get_objects() if type(it) is Tensor) / 1e6
    print(f"tensors of {megabytes:.0f} MB remain after 64 steps and Site.close")
    return megabytes > MAX_RETAINED_MEGABYTES


run_script(has_bug)
