"""`site log` lists private metrics as sent although a full disk has prevented their charge, so that they never left.

The state directory is on a tmpfs with room for the log's entry, but not for `patient-budgets`. The restarted site
measures and sends another noisy value. The log must list only that one as sent. The control's disk is not filled.
"""

import contextlib
import os
import re
import subprocess
import tempfile
from pathlib import Path

import harness

import moefed.torch

FREE_BLOCK_COUNT = 3


def evaluate_version(config_path, filler_path=None):
    model, patients = harness.ClinicModel(), harness.create_patients(1000)
    with moefed.torch.Site(config_path, model) as site:
        site.load_latest()

        def compute_metrics(records):
            if filler_path is not None and not filler_path.exists():
                status = os.statvfs(filler_path.parent)
                filler_path.write_bytes(bytes((status.f_bavail - FREE_BLOCK_COUNT) * status.f_frsize))
            return {"loss": model.compute_loss(records)}

        return site.evaluate_patients(patients, compute_metrics, {"loss": (0, 2)})


def list_violations(is_control):
    with (
        harness.start_cluster(harness.ClinicModel(), round_duration="10s") as cluster,
        tempfile.TemporaryDirectory() as directory,
        contextlib.ExitStack() as cleanup,
    ):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        kit, filler_path = cluster.get_site_config(0), Path(directory, "filler")
        kit.write_text(re.sub(r"state_directory = .*", f'state_directory = "{directory}/state"', kit.read_text()))
        try:
            means = evaluate_version(kit, None if is_control else filler_path)
            assert is_control, "the full disk caused no StorageError"
        except moefed.StorageError as error:
            print(f"first evaluation: {error}")
            filler_path.unlink()
            means = evaluate_version(kit)
        log = subprocess.check_output([cluster.binary, "site", "log", f"--config={kit}"], text=True)
    print(f"the site sent {means}, and its log is:\n{log}")
    sent_count = len(re.findall(r"^\s+sent\s+loss =", log, re.MULTILINE))
    return [] if sent_count == 1 else [f"the log lists {sent_count} values as sent, expected 1"]


harness.exit_with_violations(list_violations(harness.parse_control_flag(__doc__)))
