"""OJ7: with LoRA, the round after a withheld one is taken for a resumed round, and discards training.

Promise P8 and docs/floors.md: only a round that resumes from a checkpoint discards a branch with a constant input. The
first round has too few records, so the second has the same base. Its 1,024 records train a layer that reads a learned
query. There is no restart and no checkpoint. The control has no adapter.
"""

import peft
import torch
from harness import MixtureClassifier, create_cohort, read_version, run_script, start_cluster, take_step
from torch import nn

import moefed.torch

NAME, RECORD_COUNTS = "query_projection.weight", (32, 1024)


class QueryClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.query, self.query_projection = nn.Parameter(torch.randn(16)), nn.Linear(16, 16)

    def forward(self, features):
        return super().forward(features * self.query_projection(self.query.expand_as(features)))


def has_bug(is_control):
    torch.manual_seed(0)
    model, (features, labels) = QueryClassifier(), create_cohort(max(RECORD_COUNTS), 0)
    with (
        start_cluster(model, ["--backbone=shared"], round_duration="8s") as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        if not is_control:
            peft.get_peft_model(model, peft.LoraConfig(target_modules=r"encoder|query_projection|experts\.\d\.[02]"))
        optimizer = torch.optim.Adam(it for it in model.parameters() if it.requires_grad)
        for record_count, training_round in zip(RECORD_COUNTS, site.iterate_rounds(), strict=False):
            if record_count == RECORD_COUNTS[-1]:
                cluster.run_command("round", "pause")  # Only `close_round` ends this round.
            for rows in torch.arange(record_count).split(16):
                training_round.add_records(rows.tolist())
                take_step(optimizer, nn.functional.cross_entropy(model(features[rows]), labels[rows]))
            receipt = training_round.submit()
            print(f"base {training_round.base_version}: {receipt.status}; {NAME}: {receipt.withheld_tensors.get(NAME)}")
        assert receipt.is_acknowledged
        return torch.equal(read_version(cluster, 0)[NAME], read_version(cluster, cluster.close_round())[NAME])


if __name__ == "__main__":
    run_script(has_bug)
