"""TC6: after `operator` was suspended and resumed, empty nodes refuse its token, although they recorded the change.

The nodes run from copies of `nodes/NAME/`. As the operator guide requires, those are installed again after the
suspension. With --control they are installed after the resumption too.
"""

import shutil
import subprocess
import time

from harness import BINARY, IS_CONTROL, Cluster, report_result


class InstalledCluster(Cluster):
    def install_files(self):
        shutil.copytree(self.directory / "nodes", self.directory / "installed", dirs_exist_ok=True)

    def start_nodes(self):
        if not (self.directory / "installed").exists():
            self.install_files()
        for name in self.ports:
            command = [BINARY, "node", "--config", self.directory / "installed" / name / "node.toml"]
            self.processes[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


cluster = InstalledCluster()
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
cluster.print_command("account", "suspend", "operator", "--config", "accounts/alice.toml", check=True)
cluster.install_files()
cluster.print_command("account", "resume", "operator", "--config", "accounts/alice.toml", check=True)
if IS_CONTROL:
    cluster.install_files()
cluster.run_round(cluster.open_sites(2))
cluster.run_command("backup", "create", "backup", check=True)
time.sleep(2)
cluster.wipe_nodes()
exit_status = cluster.print_command("backup", "restore", "backup", "--timeout", "20s").returncode
assert not cluster.list_exited_nodes()
report_result(exit_status, f"the restore by the active account operator exits with {exit_status}")
