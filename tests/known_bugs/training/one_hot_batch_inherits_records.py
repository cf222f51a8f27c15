"""An extra step on one patient's rows inherits the identifiers of the iterator's batch, if the features are one-hot.

All such rows have the same sum, so the site takes them for the same batch. Only that patient reaches expert 3, which
must stay unchanged, or the round must be refused for missing records. The control scales the extra rows by 1.01.
"""

import torch
from harness import MixtureClassifier, measure_recovery, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy, one_hot

import moefed.torch

WEIGHT_NAME = "experts.3.0.weight"


def has_bug(is_control: bool) -> bool:
    torch.manual_seed(0)
    model = MixtureClassifier(width=16)
    model.encoder = model.norm = torch.nn.Identity()
    with torch.no_grad():
        model.gate.weight[3] = -2
        model.gate.weight[3, 3] = 8  # Category 3 of the first field is a rare diagnosis.
    categories = torch.randint(3, (512, 4))
    dataset = torch.utils.data.TensorDataset(one_hot(categories, 4).flatten(1).float(), categories[:, 1])
    visits = torch.tensor([[3, 1, 2, index % 4] for index in range(64)])
    rare_rows = one_hot(visits, 4).flatten(1) * (1.01 if is_control else 1.0)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with (
        start_cluster(model, ["--backbone=shared"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model) as site,
    ):
        try:
            for training_round in site.iterate_rounds(1):
                for features, labels in training_round.iterate_batches(dataset, range(512), batch_size=64):
                    take_step(optimizer, cross_entropy(model(features), labels))
                    take_step(optimizer, cross_entropy(model(rare_rows), visits[:, 1]))
                print("status", training_round.submit().status)
        except moefed.InvalidInputError as error:
            print(f"refused before the upload: {error}")
            return False
        delta = read_version(cluster, cluster.close_round())[WEIGHT_NAME] - read_version(cluster, 0)[WEIGHT_NAME]
    print(
        f"cosine of the published delta with the patient's mean row: {measure_recovery(delta, rare_rows.mean(0)):.4f}"
    )
    return bool(delta.any())


run_script(has_bug)
