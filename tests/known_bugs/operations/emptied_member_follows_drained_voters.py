"""PD4: an emptied member joins the cluster from before a restore, although the restored cluster still exists (P4).

n2 returns with its old disk after a restore, and moves it aside. n3 and n4 later replace the drained n0 and n1. While
n3 and n4 are paused, n0 and n1 start with their old disks, and n2 without a ledger. With --control n0 and n1 stay down.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, find_free_ports, report_result, wait_until, wait_until_ready

cluster = Cluster()
data_directory, old_directory = cluster.directory / "data", cluster.directory / "old-data"


def install_old_disk(name):
    shutil.rmtree(data_directory / name)
    (old_directory / name).rename(data_directory / name)


cluster.run_command("backup", "create", "backup", check=True)
cluster.stop_nodes()
data_directory.rename(old_directory)
cluster.start_nodes()
restored_version = cluster.request_json("backup", "restore", "backup")["version"]
wait_until_ready(cluster)
cluster.stop_nodes("n2")
install_old_disk("n2")
cluster.start_nodes("n2")
wait_until(lambda: list((data_directory / "n2").glob("superseded-*")))
wait_until_ready(cluster)

ports = find_free_ports(4)
cluster.ports |= {"n3": ports[:2], "n4": ports[2:]}
cluster.provision_nodes()
cluster.start_nodes("n3", "n4")
for command, name in [("add-node", "n3"), ("add-node", "n4"), ("drain-node", "n0"), ("drain-node", "n1")]:
    cluster.run_command("cluster", command, name, check=True)
wait_until(lambda: all(not it["is_voter"] and not it["stripe_count"] for it in cluster.get_status()["nodes"][:2]))
wait_until_ready(cluster)
cluster.stop_nodes("n0", "n1", "n2")
for name in ("n3", "n4"):
    cluster.processes[name].send_signal(signal.SIGSTOP)
for name in () if IS_CONTROL else ("n0", "n1"):
    install_old_disk(name)
    cluster.start_nodes(name)
for name in ("ledger", "store"):
    shutil.rmtree(data_directory / "n2" / name)
cluster.start_nodes("n2")
time.sleep(6)
result = cluster.submit_delta(0)
for name in ("n3", "n4"):
    cluster.processes[name].send_signal(signal.SIGCONT)
report_result(result.returncode == 0, f"after the restore as version {restored_version}, a site gets {result.stdout}")
