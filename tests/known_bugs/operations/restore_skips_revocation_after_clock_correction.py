"""VA1: a restore skips a revocation without a response if a backed-up action on that account has a later timestamp.

The nodes' clocks are one hour ahead during a rotation, and correct before the backup. The revocation is committed,
but its response is lost. With --control the clocks are always correct. It needs the `cc` command.
"""

import os
import shutil
import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result, start_proxy

CLOCK_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int offset = clock == CLOCK_REALTIME && access(getenv("CLOCK_OFFSET_MARKER"), F_OK) == 0 ? 3600 : 0;
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec += offset;
    return result;
}
"""
other_directory = create_directory()
library_path, marker_path = other_directory / "clock.so", other_directory / "clock-offset"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=CLOCK_SOURCE, text=True, check=True)
os.environ |= {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_MARKER": str(marker_path)}
cluster = Cluster()
del os.environ["LD_PRELOAD"]
if not IS_CONTROL:
    marker_path.touch()
cluster.run_command("account", "rotate-token", "s0", check=True)
marker_path.unlink(missing_ok=True)
cluster.run_command("backup", "create", "backup", check=True)
for name in ("admin.toml", "ca.pem"):
    shutil.copy(cluster.directory / name, other_directory)


def is_revoked():
    accounts = cluster.request_json("account", "list", directory=other_directory)["accounts"]
    return any((account["name"], account["state"]) == ("s0", "revoked") for account in accounts)


revocation = cluster.print_command("account", "revoke", "s0", "--timeout", "12s", environment=start_proxy(is_revoked))
assert revocation.returncode == 4 and is_revoked()
cluster.wipe_nodes()
cluster.print_command("backup", "restore", "backup", check=True)
submission = cluster.submit_delta(0)
report_result(submission.returncode == 0, f"a submission of the revoked site exits with {submission.returncode}")
