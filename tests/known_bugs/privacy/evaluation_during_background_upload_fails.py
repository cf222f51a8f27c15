"""`evaluate_patients` after `submit_in_background` raises InvalidInputError while the cluster does not answer.

The nodes are paused for 8 s from the end of the step. The control does not pause them.
"""

import os
import signal
import threading
from pathlib import Path

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


def signal_nodes(cluster, signal_number):
    for path in Path(f"/proc/{cluster._process.pid}/task").glob("*/children"):
        for process_id in path.read_text().split():
            os.kill(int(process_id), signal_number)


is_control = parse_control_flag(__doc__)
model, patients, held_out = ClinicModel(), create_patients(30), create_patients(200, prefix="held-out")
violations = []
with start_cluster(model, round_duration="6s") as cluster, moefed.torch.Site(cluster.get_site_config(0), model) as site:
    for round_index, training_round in enumerate(site.iterate_rounds(2)):
        training_round.load_experts()
        training_round.train_patients(patients, model.compute_loss)
        if round_index == 0:
            training_round.submit()
            continue
        timer = threading.Timer(0 if is_control else 8, signal_nodes, [cluster, signal.SIGCONT])
        if not is_control:
            signal_nodes(cluster, signal.SIGSTOP)
        timer.start()
        training_round.submit_in_background()
        try:
            training_round.evaluate_patients(held_out, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)})
        except moefed.InvalidInputError as error:
            violations.append(f"evaluate_patients raised {error!r}")
        timer.join()
exit_with_violations(violations)
