"""A clinic whose patients have over 85% of their budget skips a campaign, because "too few have any budget left".

The operator starts another campaign after each step of a clinic of 20 patients. The control keeps the first campaign,
in which the same clinic takes every step.
"""

import json

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

is_control = parse_control_flag(__doc__)
model, patients, violations = ClinicModel(), create_patients(20), []
with start_cluster(model) as cluster, moefed.torch.Site(cluster.get_site_config(0), model) as site:
    for campaign, training_round in enumerate(site.iterate_rounds(5), 1):
        if not is_control:
            cluster.run_command("settings", "set", "--training-config", json.dumps({"campaign": campaign}))
        training_round.train_patients(patients, model.compute_loss)
        receipt = training_round.submit()
        print(training_round.training_config, receipt.status, receipt.next_step)
        if "any budget left" in receipt.next_step:
            violations.append(f"after {campaign - 1} steps: {receipt.next_step}")
exit_with_violations(violations)
