"""YB6: the upload time of an evaluation after `submit` includes the time that listing its patients takes.

The synthetic cohort is a lazy mapping, which reads each patient's records to decide who is eligible. The site evaluates
it without and with a patient whose records take 3 s to read. In the control, it evaluates before `submit`.
"""

import time
from collections import UserDict
from concurrent.futures import ThreadPoolExecutor

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

ROUND_SECONDS = 24
READ_SECONDS = 3
TIMEOUT_SECONDS = 90


class LazyCohort(UserDict):
    def __iter__(self):
        for identifier in self.data:
            time.sleep(READ_SECONDS * (identifier == "long-stay-0"))
            yield identifier


def run_site(config_path, held_out):
    with moefed.torch.Site(config_path, model := ClinicModel()) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(create_patients(5), model.compute_loss)
            if not is_control:
                training_round.submit()
            training_round.evaluate_patients(held_out, lambda _: {"score": 0.5}, {"score": (0, 1)})


def measure_report_delay(has_patient):
    """Return the seconds from the round's deadline until `moefed metrics` lists the report."""
    held_out = LazyCohort(create_patients(100, prefix="held-out") | create_patients(has_patient, prefix="long-stay"))
    with start_cluster(ClinicModel(), round_duration=f"{ROUND_SECONDS}s") as cluster, ThreadPoolExecutor() as executor:
        with moefed.Site(cluster.get_site_config(0)) as site:
            deadline = site.get_round().remaining_seconds + time.monotonic()

        def wait_for_report():
            while not cluster.run_command("metrics")["versions"] and time.monotonic() < deadline + TIMEOUT_SECONDS:
                time.sleep(0.1)
            return time.monotonic() - deadline

        delay = executor.submit(wait_for_report)
        run_site(cluster.get_site_config(0), held_out)
        return delay.result()


is_control = parse_control_flag(__doc__)
delays = [round(measure_report_delay(has_patient), 1) for has_patient in (False, True)]
summary = f"the report arrived {delays[0]} s after the deadline without the patient, and {delays[1]} s with the patient"
print(summary)
exit_with_violations([summary] if abs(delays[1] - delays[0]) > READ_SECONDS / 2 else [])
