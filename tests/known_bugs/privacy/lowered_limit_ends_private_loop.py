"""RA1: a limit that the operator lowers during a round ends a private site's loop, and discards its charged step.

The site has begun its round, and has a token count above 100. The operator then sets `max_token_count` to 100, or with
`--delta` lowers `max_abs_delta`. With `--control`, the same change precedes the round.
"""

import sys

import harness

import moefed.torch
from moefed.errors import InvalidInputError

is_control = "--control" in sys.argv
option = "--max-abs-delta=0.0001" if "--delta" in sys.argv else "--max-token-count=100"
model, patients, statuses, violations = harness.ClinicModel(), harness.create_patients(400), [], []
with harness.start_cluster(model, round_duration="12s") as cluster:
    if is_control:
        cluster.run_command("settings", "set", option)
    try:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                cluster.run_command("settings", "set", option)
                training_round.train_patients(patients, model.compute_loss)
                statuses.append(training_round.submit().status)
    except InvalidInputError as error:
        violations.append(f"the loop ended with InvalidInputError: {error}")
    print(f"statuses: {statuses}; privacy log: {harness.run_site_command(cluster, 'log')}")
harness.exit_with_violations(violations)
