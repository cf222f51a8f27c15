"""O18b: after SIGKILL, `moefed run -- torchrun ...` leaves a worker running that ignores SIGTERM.

torchrun gets SIGKILL before its own 30 s timeout for the worker. With --control the same script runs without torchrun.
"""

import atexit
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import (
    BINARY,
    IS_CONTROL,
    build_tensors,
    create_directory,
    find_free_ports,
    report_result,
    save_file,
    wait_until,
)

directory = create_directory()
save_file(build_tensors(0.0), directory / "model.safetensors")
(directory / "train.py").write_text("""
import os, pathlib, signal, moefed
signal.alarm(120)
signal.signal(signal.SIGTERM, signal.SIG_IGN)
with moefed.Site(os.environ["MOEFED_SITE_CONFIG"]) as site:
    pathlib.Path(f"{os.getpid()}.pid").touch()
    site.sync(min_version=1)
""")
launcher = [
    "-m",
    "torch.distributed.run",
    "--nproc-per-node",
    "1",
    "--master-addr",
    "127.0.0.1",
    "--master-port",
    str(find_free_ports(1)[0]),
]
command = [
    BINARY,
    "run",
    "--model",
    "model.safetensors",
    "--nodes",
    "3",
    "--sites",
    "1",
    "--",
    sys.executable,
    *([] if IS_CONTROL else launcher),
    "train.py",
]
run = subprocess.Popen(
    command,
    cwd=directory,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
    env=os.environ | {"TMPDIR": str(directory)},
)
atexit.register(run.kill)
worker_id = int(wait_until(lambda: list(directory.glob("*.pid")), 90)[0].stem)
run.kill()
run.wait()
time.sleep(35)
stat_path = Path(f"/proc/{worker_id}/stat")
is_running = stat_path.exists() and stat_path.read_text().rsplit(")", 1)[1].split()[0] != "Z"
if is_running:
    os.kill(worker_id, signal.SIGKILL)
report_result(is_running, f"35 s after the SIGKILL, the site's worker is {'still running' if is_running else 'gone'}")
