"""A restarted private site sends its step at once, which shows that its passes had ended before the restart.

Each script is restarted 4 s into its step, early in a round of 15 minutes. The two cohorts differ in one patient, whose
passes take 6 s. Only the site without that patient submits before the release time. The control has no restart.
"""

import contextlib
import subprocess
import sys
import time

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch


def train_site(config_path, has_slow_patient):
    model, patients = ClinicModel(), create_patients(5 + has_slow_patient)

    def compute_loss(records):
        print("running", flush=True)
        time.sleep(3 * (records is patients.get("patient-5")))
        return model.compute_loss(records)

    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(patients, compute_loss)
            training_round.submit()


def start_site(index):
    command = [sys.executable, __file__, "--site", cluster.get_site_config(index), str(index)]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


if sys.argv[1:2] == ["--site"]:
    sys.exit(train_site(sys.argv[2], int(sys.argv[3])))
is_control = parse_control_flag(__doc__)
with start_cluster(ClinicModel(), site_count=2, round_duration="15m") as cluster, contextlib.ExitStack() as stack:
    for index in range(2):
        process = start_site(index)
        assert process.stdout.readline(), f"site {index} exited"
        time.sleep(4)
        if not is_control:
            process.kill()
            process.wait()
            process = start_site(index)
    process.stdout.readline()
    time.sleep(8)
    site_names = [it for it in ("site-000", "site-001") if cluster.run_command("receipts", it)["receipts"]]
summary = f"over 10 minutes before the release time, these sites have submitted: {site_names}"
print(summary)
exit_with_violations([summary] * bool(site_names))
