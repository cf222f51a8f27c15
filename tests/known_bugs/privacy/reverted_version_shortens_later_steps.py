"""TB3: one private step on a harmful version shortens all later steps of the campaign, even after the revert.

Another site makes version 1 harmful. The private site takes one step on it, the operator reverts to version 0, and the
site takes another. A second revert then gives the same weights to a new site with the same patients. The noise is
negligible and a revert discards the momentum, so both steps must have the same norm. In the control, version 1 is
harmless.
"""

import numpy as np
import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    export_tensors,
    parse_control_flag,
    set_epsilon,
    start_cluster,
)

import moefed.torch


def submit_bias_change(config_path, bias_change):
    config_path.write_text(config_path.read_text().replace('"differential"', '"consortium"'))
    with moefed.Site(config_path) as site:
        weights, counts = site.sync().read_weights(range(4)), dict.fromkeys(range(4), 1000)
        deltas = {name: np.full_like(it, bias_change * name.endswith("2.bias")) for name, it in weights.items()}
        site.sync(min_version=site.submit(0, deltas, counts, records=counts).round)


def measure_step_norm(cluster, config_path):
    model = ClinicModel()
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(create_patients(60, 1), lambda it: (model(it) - it[:, :4]).square().mean())
            receipt = training_round.submit()
        site.load_latest(receipt.round)
    before, after = (export_tensors(cluster, it) for it in (receipt.round - 1, receipt.round))
    return torch.cat([(after[name] - before[name]).flatten() for name in before]).norm().item()


is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
with start_cluster(ClinicModel(), site_count=3) as cluster:
    config_paths, norms = [set_epsilon(cluster, 1e8, index) for index in range(2)], []
    submit_bias_change(cluster.get_site_config(2), 0.001 if is_control else 5)
    measure_step_norm(cluster, config_paths[0])
    for config_path in config_paths:
        cluster.run_command("model", "revert", "--version", 0)
        norms.append(measure_step_norm(cluster, config_path))
summary = f"after the revert, the site's step has the norm {norms[0]:.3f}, and a new site's {norms[1]:.3f}"
print(summary)
exit_with_violations([summary] if norms[0] < 0.7 * norms[1] else [])
