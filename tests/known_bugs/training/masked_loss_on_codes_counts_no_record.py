"""UB12: experts that read the embeddings of codes count no record if the loss masks some positions.

Each of 1,024 synthetic patients has 24 codes, and half of the positions have a label. In the control, all have one.
"""

import torch
from harness import MixtureClassifier, run_script, start_cluster, take_step
from torch import Tensor, nn
from torch.nn.functional import cross_entropy

import moefed.torch


class CodeTagger(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.encoder = nn.Embedding(12, 32)

    def forward(self, codes: Tensor) -> Tensor:
        return self.head(self.mix_experts(self.norm(self.encoder(codes)).flatten(0, 1)))


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model, codes = CodeTagger(), torch.randint(12, (1024, 24))
    labels = (codes % 3).where(torch.rand(codes.shape) < (1 if is_control else 0.5), -100)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.02)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        for training_round in site.iterate_rounds(1):
            for rows in training_round.iterate_batches(range(1024), range(1024), batch_size=32):
                take_step(optimizer, cross_entropy(model(codes[rows]), labels[rows].flatten()))
            print(f"token counts {training_round.get_token_counts()}")
            receipt = training_round.submit()
    print(f"status {receipt.status}, withheld_experts {receipt.withheld_experts}")
    return receipt.status != "accepted"


run_script(has_bug)
