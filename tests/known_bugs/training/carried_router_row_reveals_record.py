"""The router row of an expert that waited for its turn reveals the only patient who trained it in the next round.

A softmax router's gradients sum to zero, so the three rows of version 1 disclose the fourth, which is carried.
Version 2 has a multiple of that row plus one patient's gradient. The control uploads all four experts in round 1.
"""

import harness
import torch
from torch import nn

import moefed.torch

WIDTH, COHORT_SIZE, CANDIDATE_COUNT = 32, 512, 2048


class RoutedClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, 4, bias=False)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, 3) for _ in range(4))

    def forward(self, features):
        (scores, choices), outputs = self.gate(features).topk(2), torch.zeros(len(features), 3)
        for index in choices.unique().tolist():
            rows, slots = torch.where(choices == index)
            weights = scores.softmax(1)[rows, slots, None]
            outputs = outputs.index_add(0, rows, self.experts[index](features[rows]) * weights)
        return outputs


def has_bug(is_control):
    torch.manual_seed(0)
    model, features = RoutedClassifier(), torch.randn(CANDIDATE_COUNT, WIDTH)
    labels, optimizer = torch.randint(3, (CANDIDATE_COUNT,)), torch.optim.SGD(model.parameters(), lr=0.05)

    def train_round(training_round, patients, batch_size):
        for rows in training_round.iterate_batches(patients, patients, batch_size=batch_size):
            harness.take_step(optimizer, nn.functional.cross_entropy(model(features[rows]), labels[rows]))
        selection = training_round.submit().selection
        print(f"sent {selection.tokens}, carried {selection.carried_tokens}")
        cluster.close_round()
        return selection

    policy = moefed.torch.UploadPolicy(max_experts=4 if is_control else 3)
    with harness.start_cluster(model) as cluster, moefed.torch.Site(cluster.get_site_config(0), model, policy) as site:
        rounds = site.iterate_rounds()
        tokens = train_round(next(rounds), torch.arange(COHORT_SIZE), batch_size=64).tokens
        expert, training_round = min(range(4), key=lambda it: tokens.get(it, 0)), next(rounds)
        new_patients = torch.arange(COHORT_SIZE, CANDIDATE_COUNT)
        uses_expert = ((features[new_patients] @ model.gate.weight.detach().T).topk(2).indices == expert).any(1)
        target = new_patients[uses_expert][:1]
        train_round(training_round, torch.cat([target, new_patients[~uses_expert][:199]]), batch_size=200)
        routers = [harness.read_version(cluster, version)["gate.weight"].double() for version in range(3)]
    carried_row, sent_row = -(routers[1] - routers[0]).sum(0), (routers[2] - routers[1])[expert]
    residual = sent_row - carried_row * (sent_row @ carried_row) / (carried_row @ carried_row).clamp(min=1e-30)
    cosine = float(torch.cosine_similarity(residual, features[target[0]].double(), 0).abs())
    print(f"the cosine of the patient's features and their estimate from the published routers is {cosine:.3f}")
    return cosine > 0.9


harness.run_script(has_bug)
