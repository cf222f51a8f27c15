"""TC1: after a power loss that directly follows a rotation of the operator's token, `cluster resume` is impossible.

One of three voters does not return. With --control the power loss follows the rotation by 3 s.
"""

import time

from harness import IS_CONTROL, Cluster, report_result, wait_until, wait_until_ready

# Any later log entry, or 500 ms without one, makes the commit index durable, so an attempt can miss the trigger.
ATTEMPT_COUNT = 1 if IS_CONTROL else 5


def resume_cluster():
    result = cluster.print_command("cluster", "resume", "--no-disk-was-restored", "--timeout", "5s")
    return result.returncode == 0 and cluster.run_command("account", "list", "--timeout", "5s").returncode == 0


cluster = Cluster()
cluster.run_round(cluster.open_sites(2))
for _ in range(ATTEMPT_COUNT):
    wait_until_ready(cluster)
    cluster.print_command("account", "rotate-token", "operator", check=True)
    if IS_CONTROL:
        time.sleep(3)
    for process in cluster.processes.values():
        process.kill()
    cluster.stop_nodes()
    cluster.start_nodes("n0", "n1")
    try:
        wait_until(resume_cluster, 20)
    except TimeoutError:
        assert not cluster.list_exited_nodes()
        report_result(True, "the only valid operator token cannot resume the cluster")
    cluster.start_nodes("n2")
report_result(False, "the new operator token resumed the cluster")
