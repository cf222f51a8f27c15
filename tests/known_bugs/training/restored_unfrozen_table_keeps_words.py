"""OM6: a table that was frozen at the round's first step keeps its words when it alone returns to an earlier step.

Promise PRIV-16, and docs/floors.md: a table that alone returns to a step has that step's words. One patient has word 1
before the table's checkpoint, and 128 have it afterwards. In the control, the table is never frozen.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import nn
from torch.nn.functional import cross_entropy

import moefed.torch


class WordClassifier(MixtureClassifier):
    def __init__(self):
        super().__init__()
        self.embedding = nn.Embedding(8, 32)

    def forward(self, features, words):
        return self.head(self.mix_experts(self.norm(self.encoder(features) + self.embedding(words))))


def has_bug(is_control):
    torch.manual_seed(0)
    model, (features, labels), words = WordClassifier(), create_cohort(1024, 1), torch.zeros(1024, dtype=torch.long)
    words[300], words[768:896] = 1, 1
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round = next(site.iterate_rounds())
        base = copy_state(model)
        for step, rows in enumerate(torch.arange(1024).split(256)):
            model.embedding.requires_grad_(is_control or step > 0)
            training_round.add_records(rows)
            take_step(optimizer, cross_entropy(model(features[rows], words[rows]), labels[rows]))
            if step == 1:
                table_state = copy_state(model.embedding)
        model.embedding.load_state_dict(table_state)
        assert training_round.submit().is_acknowledged
        delta = read_version(cluster, cluster.close_round())["embedding.weight"] - base["embedding.weight"]
    assert delta[0].any()
    print(f"the published row of a word with 1 record has the norm {delta[1].norm():.2g}, expected 0")
    return bool(delta[1].any())


if __name__ == "__main__":
    run_script(has_bug)
