"""A private site whose upload takes more than a round delays it by a period, so every step is charged and expires.

The upload takes about 1.2 rounds, and would be deferred if it began in the first half of its round. In the control it
takes 0.15 rounds.
"""

from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    start_cluster,
)
from stalling_proxy import run_punctual_site

import moefed.torch

ROUND_SECONDS = 7

is_control = parse_control_flag(__doc__)
model, patients, violations = ClinicModel(hidden_width=32768), create_patients(5), []
expert_bits = 32 * sum(parameter.numel() for parameter in model.experts[0].parameters())
uplink_mbps = expert_bits / 1e6 / (ROUND_SECONDS * (0.15 if is_control else 1.2))
policy = moefed.torch.UploadPolicy(encoding="raw", max_experts=1)
with (
    start_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
    run_punctual_site(cluster.get_site_config(1)),
    moefed.torch.Site(cluster.get_site_config(0), model, policy, max_uplink_mbps=uplink_mbps) as site,
):
    epsilon = 0
    for training_round in site.iterate_rounds(2):
        training_round.train_patients(patients, model.compute_loss)
        receipt = training_round.submit()
        previous_epsilon, epsilon = epsilon, run_site_command(cluster, "log")["max_epsilon"]
        print(f"base {receipt.base_version}: {receipt.status} ({receipt.reason}); epsilon {epsilon}")
        if epsilon > previous_epsilon and receipt.status == "refused":
            violations.append(f"the step on base {receipt.base_version} was charged, and is {receipt.reason}")
exit_with_violations(violations)
