"""VC9: after a `break` from a private round, `Site.close` blocks for as long as the cluster is down.

The charged metrics of the synthetic patients are already on disk. In the control, the cluster keeps running.
"""

import signal

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

TIMEOUT_SECONDS = 30

is_control, model, violations = parse_control_flag(__doc__), ClinicModel(), []
signal.signal(signal.SIGALRM, signal.default_int_handler)
with start_cluster(model, round_duration="4s") as cluster:
    try:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds():
                training_round.load_experts()
                training_round.evaluate_patients(
                    create_patients(100), lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)}
                )
                break
            if not is_control:
                cluster.stop()
            signal.alarm(TIMEOUT_SECONDS)
        signal.alarm(0)
    except KeyboardInterrupt:
        violations.append(f"Site.close had not returned after {TIMEOUT_SECONDS} s, with rounds of 4 s")
exit_with_violations(violations)
