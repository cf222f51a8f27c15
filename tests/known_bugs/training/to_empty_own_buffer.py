"""T21b: after `to_empty`, the site's own module trains with an uninitialized non-persistent buffer, and is accepted.

The loaded model must compute the version's logits, or nothing may be sent. The control builds the model on the CPU.
"""

import torch
from harness import MixtureClassifier, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


class ScaledClassifier(MixtureClassifier):
    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("feature_scales", torch.linspace(0.5, 2, 16), persistent=False)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        return super().forward(features * self.feature_scales)


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    reference_model, (features, labels) = ScaledClassifier(), create_cohort(512, seed=0)
    with torch.device("cpu" if is_control else "meta"):
        model = ScaledClassifier()
    if not is_control:
        model.to_empty(device="cpu")
        for tensor in (*model.parameters(), *model.buffers()):
            tensor.data.zero_()  # As in new memory pages; this makes the run deterministic.
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    with start_cluster(reference_model, ["--backbone=shared"]) as cluster:
        try:
            with moefed.torch.Site(cluster.get_site_config(0), model) as site:
                for training_round in site.iterate_rounds(1):
                    with torch.no_grad():
                        difference = float((model(features) - reference_model(features)).abs().max())
                    for rows in training_round.iterate_batches(range(512), range(512), batch_size=64):
                        take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))
                    receipt = training_round.submit()
        except (moefed.InvalidInputError, moefed.ModelMismatchError) as error:
            print(f"refused before the upload: {error}")
            return False
    print(f"status {receipt.status}; the loaded model's logits differ from version 0's by up to {difference:.4f}")
    return receipt.is_acknowledged and difference > 1e-4


run_script(has_bug)
