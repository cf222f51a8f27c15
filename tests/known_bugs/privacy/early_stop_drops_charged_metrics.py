"""UB8: a `break` after `evaluate_patients` charges the patients and logs the metrics as sent, but never sends them.

The script stops early once the held-out loss of its synthetic patients is low enough. The control ends the loop through
`round_count` instead.
"""

from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    start_cluster,
)

import moefed.torch

is_control, model = parse_control_flag(__doc__), ClinicModel()
with start_cluster(model, round_duration="8s") as cluster:
    with moefed.torch.Site(cluster.get_site_config(0), model) as site:
        for training_round in site.iterate_rounds(1 if is_control else None):
            training_round.load_experts()
            means = training_round.evaluate_patients(
                create_patients(200), lambda records: {"loss": model.compute_loss(records)}, {"loss": (0, 5)}
            )
            if not is_control and means["loss"] < 4:
                break
    log, metrics = run_site_command(cluster, "log"), cluster.run_command("metrics")
    is_logged = any(entry["is_sent"] for entry in log["reports"])
    print(f"evaluate_patients returned {means}; logged as sent: {is_logged}, at epsilon {log['max_epsilon']}")
    print(f"moefed metrics: {metrics}")
    is_reported = any("loss" in entry["means"] for entry in metrics["versions"])
exit_with_violations([] if is_reported else ["the cluster never received the charged metrics of version 0"])
