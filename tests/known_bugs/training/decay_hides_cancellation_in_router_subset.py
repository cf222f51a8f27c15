"""G25c, PRIV-19: with weight decay, a subset of the router rows of NumPy's `submit` reveals one patient's features.

Each record selects experts 0 and 1, or 2 and 4, so the gradients of each pair cancel. One patient also selects the
withheld expert 3. A reader subtracts the pairs' sums and removes the decay. The control has no weight decay.
"""

import copy

import harness
import torch
from rare_expert import RareExpertClassifier, create_rare_cohort

import moefed


def has_bug(is_control):
    model = RareExpertClassifier()
    features, labels, _ = create_rare_cohort(rare_row_count=1)
    model.experts.append(copy.deepcopy(model.experts[0]))
    model.gate = torch.nn.Linear(32, 5, bias=False)
    pair_signs = torch.tensor([1.0, 1.0, -1.0, 0.0, -1.0])
    model.gate.weight.data[:, 1], model.gate.weight.data[3] = pair_signs, 2 * torch.eye(32)[0]
    features[:, 1] = 3 * features[:, 1].sign()
    features[0, 1] = 0
    initial, row_counts = harness.copy_state(model), torch.zeros(5, dtype=torch.int64)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, weight_decay=0 if is_control else 0.1)
    with harness.start_cluster(model, ["--backbone=shared"]) as cluster:
        for rows in torch.randperm(1024).split(64):
            row_counts += model.gate(features[rows]).topk(2).indices.flatten().bincount(minlength=5)
            harness.take_step(optimizer, torch.nn.functional.cross_entropy(model(features[rows]), labels[rows]))
        deltas = {name: (tensor - initial[name]).numpy() for name, tensor in model.state_dict().items()}
        counts = dict(enumerate(row_counts.tolist()))
        with moefed.Site(cluster.get_site_config(0)) as site:
            assert list(site.submit(0, deltas, counts, records=counts).withheld_experts) == [3]
        published = harness.read_version(cluster, cluster.close_round())
    row_sum = pair_signs @ (published["gate.weight"] - initial["gate.weight"])
    direction = torch.nn.functional.normalize(pair_signs @ initial["gate.weight"], dim=0)
    cosine = abs(float(torch.cosine_similarity(row_sum - (row_sum @ direction) * direction, features[0], 0)))
    print(f"record counts {counts}; cosine of the router rows' signed sum and the patient's features: {cosine:.4f}")
    return cosine > 0.9


harness.run_script(has_bug)
