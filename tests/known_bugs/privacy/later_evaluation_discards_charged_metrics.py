"""TB4: `Site.evaluate_patients` discards the charged metrics of an earlier version that are not yet sent.

The script evaluates version 0 after `submit`, leaves the loop with `break`, and evaluates the final version. The
control leaves out the final evaluation, so that closing the `Site` sends the metrics of version 0.
"""

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model = ClinicModel()
evaluation = create_patients(100, prefix="held-out"), lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)}
with start_cluster(model) as cluster:
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds():
            training_round.train_patients(create_patients(30), model.compute_loss)
            receipt = training_round.submit()
            print(f"version 0: {training_round.evaluate_patients(*evaluation)}")
            break
        version = site.load_latest(receipt.round)
        if not is_control:
            print(f"version {version}: {site.evaluate_patients(*evaluation)}")
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        list(site.iterate_rounds(0))
        versions = [it.version for it in site.client.list_metrics()]
summary = f"the cluster has metrics of versions {versions}, which must include version 0"
print(summary)
exit_with_violations([] if 0 in versions else [summary])
