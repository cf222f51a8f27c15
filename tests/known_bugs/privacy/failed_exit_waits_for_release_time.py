"""YB1: a script that leaves its `Site` open waits for the release time after `sys.exit(1)` or a handled SIGTERM.

Each site evaluates synthetic patients in a round of 15 minutes. The control closes its `Site` with a context manager.
"""

import contextlib
import signal
import subprocess
import sys

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster, wait_for_exit

import moefed.torch

EXIT_TIMEOUT_SECONDS = 15
EXIT_CAUSES = "error", "signal"


def run_site(config_path, exit_cause, closes_site):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    site = moefed.torch.Site(config_path, model := ClinicModel())
    with site if closes_site else contextlib.nullcontext():
        for training_round in site.iterate_rounds(1):
            patients, bounds = create_patients(100), {"loss": (0, 5)}
            assert training_round.evaluate_patients(patients, lambda it: {"loss": model.compute_loss(it)}, bounds)
            print("evaluated", flush=True)
            if exit_cause == "signal":
                signal.raise_signal(signal.SIGTERM)
            sys.exit(1)


if sys.argv[1:2] == ["--site"]:
    run_site(sys.argv[2], sys.argv[3], sys.argv[4] == "True")
is_control, violations, processes = parse_control_flag(__doc__), [], {}
with start_cluster(ClinicModel(), site_count=2, round_duration="15m") as cluster, contextlib.ExitStack() as cleanup:
    for index, exit_cause in enumerate(EXIT_CAUSES):
        command = [sys.executable, __file__, "--site", cluster.get_site_config(index), exit_cause, str(is_control)]
        processes[exit_cause] = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        cleanup.callback(processes[exit_cause].kill)
    if any(process.stdout.readline() != "evaluated\n" for process in processes.values()):
        sys.exit(2)
    for exit_cause, process in processes.items():
        if wait_for_exit(process.pid, EXIT_TIMEOUT_SECONDS):
            print(f"{exit_cause}: exit status {process.wait()}")
        else:
            violations.append(f"the process still runs {EXIT_TIMEOUT_SECONDS} s after its {exit_cause}")
exit_with_violations(violations)
