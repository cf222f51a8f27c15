"""A private site on a slow downlink raises an error once its usual experts are reserved for another site.

Its working set then has only those experts. The site must instead send nothing, or another expert. The control has a
fast downlink.
"""

import torch
from harness import ClinicModel, exit_with_violations, parse_control_flag, set_epsilon, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch


def train_round(config_path):
    """Return the receipt of one round in a new `Site`."""
    with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=downlink_mbps) as site:
        for training_round in site.iterate_rounds(1):
            print(f"working set: {sorted(training_round.working_set)}")
            training_round.train_patients(patients, model.compute_loss)
            receipt = training_round.submit()
    return receipt


is_control = parse_control_flag(__doc__)
model, downlink_mbps, violations = ClinicModel(hidden_width=4096, expert_count=16), None, []
patients = {index: torch.ones(4, 8) for index in range(5)}
with (
    start_cluster(model, site_count=2, round_duration="6s") as cluster,
    run_punctual_site(cluster.get_site_config(1)) as punctual_site,
):
    config_path = set_epsilon(cluster, 1e4)
    receipts = (train_round(config_path) for _ in range(3))
    used_experts = next(receipt.selection.tokens for receipt in receipts if receipt.selection.tokens)
    cluster.run_command("experts", "reserve", ",".join(map(str, used_experts)), "--sites", "site-001")
    punctual_site.get_round(punctual_site.get_round().open_round)
    downlink_mbps = None if is_control else 3
    try:
        print(train_round(config_path).status)
    except moefed.InvalidInputError as error:
        violations.append(f"train_patients raised {error!r}")
exit_with_violations(violations)
