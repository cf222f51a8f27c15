"""OB7: the selected trial of a round also has the words of the next trial's first batch.

Promise PRIV-16: a word's row needs 64 records. The site trains two trials from the base, and restores the first, in
which one patient has word 1. In the control, word 1 is in the second trial's second batch instead of its first.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, read_version, run_script, start_cluster, take_step
from torch import nn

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
    words[7] = 1
    words[768:832] = int(is_control)
    words[512:576] = int(not is_control)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        training_round, trials = next(site.iterate_rounds()), []
        base = copy_state(model)
        for trial_rows in torch.arange(1024).split(512):
            model.load_state_dict(base)
            optimizer = torch.optim.SGD(model.parameters(), 0.05)
            for rows in trial_rows.split(256):
                training_round.add_records(rows)
                take_step(optimizer, nn.functional.cross_entropy(model(features[rows], words[rows]), labels[rows]))
            trials.append(copy_state(model))
        model.load_state_dict(trials[0])
        assert training_round.submit().is_acknowledged
        delta = read_version(cluster, cluster.close_round())["embedding.weight"] - base["embedding.weight"]
    assert delta[0].any()
    print(f"the published row of a word with 1 record has the norm {delta[1].norm():.2g}, expected 0")
    return bool(delta[1].any())


if __name__ == "__main__":
    run_script(has_bug)
