"""U10b: the dashboard cannot distinguish the end of a successful `moefed simulate` from an outage.

`listMessages` in diagnosis.js reports a failure unless the last status that it received has paused rounds.
"""

import json
import subprocess

from harness import BINARY, create_directory, report_result, run_command

OPTIONS = "--workload meridale --nodes 3 --sites 6 --experts 16 --expert-bytes 80000 --no-training --rounds 2"

directory, last_status = create_directory() / "simulation", None
command = [BINARY, "simulate", *OPTIONS.split(), "--round-duration", "4s", "--data-dir", directory]
with subprocess.Popen(command) as process:
    while process.poll() is None:
        result = run_command("status", "--json", "--timeout", "2s", "--config", directory / "admin.toml")
        if "remaining_ms" in (status := json.loads(result.stdout or "{}")):
            last_status = status
assert process.returncode == 0 and last_status, f"returncode is {process.returncode}, last_status is {last_status}"
report_result(last_status["remaining_ms"] is not None, f"the last remaining_ms is {last_status['remaining_ms']}")
