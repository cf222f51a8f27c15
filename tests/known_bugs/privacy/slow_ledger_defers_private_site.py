"""The close does not wait for a private site whose witness and report a slow ledger delays.

From 3.5 s before the deadline, every fsync of the nodes takes 1.2 s. The site starts to send 2 s before the deadline.
In the control it is a `public` site, whose first request is its begin, and the close waits for it.
"""

import contextlib
import subprocess
import time
from pathlib import Path

import numpy as np
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch

FSYNC_DELAY_MICROSECONDS = 1_200_000


@contextlib.contextmanager
def delay_fsyncs(cluster):
    paths = Path(f"/proc/{cluster._process.pid}/task").glob("*/children")
    process_options = [f"--attach={process_id}" for path in paths for process_id in path.read_text().split()]
    injection = f"--inject=fsync,fdatasync:delay_exit={FSYNC_DELAY_MICROSECONDS}"
    command = ["strace", "-fqq", "--output=/dev/null", "--trace=fsync,fdatasync", injection, *process_options]
    with subprocess.Popen(command) as tracer:
        try:
            yield
            assert tracer.poll() is None, "strace exited"
        finally:
            tracer.terminate()


def submit_private_step(cluster, config_path):
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            deadline = time.monotonic() + site.client.get_round().remaining_seconds
            training_round.load_experts()
            training_round.evaluate_patients(held_out, lambda it: {"loss": model.compute_loss(it)}, {"loss": (0, 5)})
            training_round.train_patients(patients, model.compute_loss)
            time.sleep(deadline - 3.5 - time.monotonic())
            with delay_fsyncs(cluster):
                return training_round.submit(), time.monotonic() - deadline


def submit_public_deltas(cluster, config_path):
    config_path.write_text(config_path.read_text().replace('"differential"', '"public"'))
    with moefed.Site(config_path) as site:
        snapshot = site.sync()
        deadline = time.monotonic() + site.get_round().remaining_seconds
        deltas = {name: np.full_like(weights, 0.005) for name, weights in snapshot.read_weights([0]).items()}
        time.sleep(deadline - 3.5 - time.monotonic())
        with delay_fsyncs(cluster):
            time.sleep(deadline - 2 - time.monotonic())
            return site.submit(snapshot.version, deltas, {0: 100}), time.monotonic() - deadline


submit = submit_public_deltas if parse_control_flag(__doc__) else submit_private_step
model, patients, held_out = ClinicModel(), create_patients(5), create_patients(5, prefix="held-out")
with start_cluster(model, site_count=2, round_duration="30s") as cluster, run_punctual_site(cluster.get_site_config(1)):
    receipt, delay_seconds = submit(cluster, cluster.get_site_config(0))
summary = f"the punctual site is {receipt.status}, {delay_seconds:.1f} s after the deadline; max_close_delay is 15 s"
print(summary)
exit_with_violations([summary] * (receipt.status != "accepted"))
