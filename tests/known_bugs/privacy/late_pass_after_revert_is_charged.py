"""XA10: a late pass is charged although a revert has made its base stale (PRIV-12, docs/private-training.md).

The second step's passes end after their round's deadline, and the operator has reverted meanwhile. With `--control`
the operator finishes the study instead, which also refuses the step.
"""

import time

import harness

import moefed.torch

ROUND_SECONDS = 6

is_control = harness.parse_control_flag(__doc__)
model, patients = harness.ClinicModel(), harness.create_patients(60)
with harness.start_cluster(model, round_duration=f"{ROUND_SECONDS}s") as cluster:
    receipts, epsilons, has_overrun = [], [], False

    def compute_loss(tokens):
        global has_overrun
        if receipts and not has_overrun:
            has_overrun = True
            cluster.run_command(*(("study", "finish") if is_control else ("model", "revert", "--version", 0)))
            time.sleep(ROUND_SECONDS + 1)
        return model.compute_loss(tokens)

    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(2):
            training_round.train_patients(patients, compute_loss)
            receipts.append(training_round.submit())
            epsilons.append(harness.run_site_command(cluster, "log")["max_epsilon"])

outcome = f"the late step is {receipts[1].status} ({receipts[1].reason}), and epsilon after each step is {epsilons}"
print(outcome)
harness.exit_with_violations([outcome] if epsilons[1] > epsilons[0] else [])
