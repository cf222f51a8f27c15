"""With `patient-budgets` lost, `moefed site log` states that no patient has spent more than epsilon 0.

The same output lists a step with epsilon 1.6394, as do the receipt and the status. The control keeps the file.
"""

import subprocess

from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    parse_control_flag,
    run_site_command,
    start_cluster,
    take_first_step,
)

is_control, model, violations = parse_control_flag(__doc__), ClinicModel(), []
with start_cluster(model, round_duration="5s") as cluster:
    take_first_step(cluster.get_site_config(0), model, create_patients(50), model.compute_loss)
    if not is_control:
        (cluster.get_site_config(0).with_suffix(".state") / "patient-budgets").unlink()
    expected = cluster.run_command("status")["site_privacy"]["site-000"]["max_epsilon"]
    try:
        epsilon = run_site_command(cluster, "log")["max_epsilon"]
    except subprocess.CalledProcessError as error:
        print(f"refused: {error.stdout}")
        epsilon = None
    print(f"status: epsilon {expected}; site log: epsilon {epsilon}")
    if epsilon is not None and epsilon < expected:
        violations.append(f"site log reports a total epsilon of {epsilon}, expected {expected} or an error")
exit_with_violations(violations)
