"""PB10: in a compiled root module, a layer on a learned constant gets the record count of an unrelated earlier layer.

Each batch has one of 100 synthetic patients, and three of them have an image. The control does not compile the model.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch import nn

import moefed.torch


class QueryClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.image_stem, self.query_projection = nn.Linear(24, 16), nn.Linear(16, 16)
        self.query = nn.Parameter(torch.randn(16))

    def forward(self, features, images):
        hidden = features + self.image_stem(images).tanh()
        return super().forward(hidden + self.query_projection(self.query.expand_as(hidden)))


def has_bug(is_control):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := QueryClassifier()).parameters())
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        compute_logits = model if is_control else torch.compile(model, backend="eager")
        for patient in range(100):
            (features, labels), images = create_cohort(8, patient), torch.randn(24).repeat(8, 1) * (patient < 3)
            training_round.add_records([patient] * 8)
            take_step(optimizer, nn.functional.cross_entropy(compute_logits(features, images), labels))
        print(withheld_tensors := training_round.submit().withheld_tensors)
    return "query_projection" in withheld_tensors


if __name__ == "__main__":
    run_script(has_bug)
