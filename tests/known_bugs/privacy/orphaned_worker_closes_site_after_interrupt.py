"""OB12: an orphaned worker that catches `KeyboardInterrupt` inside `with Site` keeps the state directory.

Promise PY-09 and docs/private-training.md: after a signal, a script does not wait. This is PD7 with the documented
`with` block. The control catches the exception outside of that block.
"""

import multiprocessing
import os
import signal
from contextlib import nullcontext, suppress

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster, wait_for_exit

import moefed.torch


def run_worker(_rank, config_path, process_ids, is_control):
    model, patients = ClinicModel(), create_patients(100)
    with (
        suppress(KeyboardInterrupt),
        moefed.torch.Site(config_path, model) as site,
        nullcontext() if is_control else suppress(KeyboardInterrupt),
    ):
        for training_round in site.iterate_rounds():
            training_round.evaluate_patients(patients, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 4)})
            training_round.train_patients(patients, model.compute_loss)
            process_ids.put(os.getpid())
            training_round.submit()


if __name__ == "__main__":
    # torch ends the worker quietly only if the parent has no thread left when the signal arrives.
    os.environ["OMP_NUM_THREADS"] = "1"
    is_control, violations, context = parse_control_flag(__doc__), [], multiprocessing.get_context("spawn")
    with start_cluster(ClinicModel(), round_duration="15m") as cluster:
        arguments = cluster.get_site_config(0), (process_ids := context.Queue()), is_control
        (script := context.Process(target=torch.multiprocessing.spawn, args=(run_worker, arguments))).start()
        worker_id = process_ids.get(timeout=120)
        script.terminate()
        wait_for_exit(worker_id, 10)
        try:
            with moefed.torch.Site(cluster.get_site_config(0), ClinicModel()) as restarted_site:
                restarted_site.load_latest()
        except moefed.MoefedError as error:
            violations.append(f"a restart 10 s after SIGTERM fails: {error}")
            with suppress(ProcessLookupError):
                os.kill(worker_id, signal.SIGKILL)
    exit_with_violations(violations)
