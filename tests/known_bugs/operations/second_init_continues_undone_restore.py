"""OE2: after a restore was undone, a second `cluster init` continues the restored cluster instead of the old one.

Sites then list the old cluster's merged submissions as refused, and that of the undone restore as accepted (CORE-02,
OPS-09). With --control there is no restore.
"""

from harness import Cluster, report_result
from undone_restore import find_wrong_verdicts, run_undone_restore

cluster = Cluster()
run_undone_restore(cluster)
cluster.get_status()
cluster.wipe_nodes()
for _ in range(2):  # The repeated command must recognize its cluster.
    cluster.print_command("cluster", "init", "--model", "model.safetensors", check=True)
wrong_verdicts = find_wrong_verdicts(cluster)
report_result(wrong_verdicts, f"the wrong verdicts in the next study are {wrong_verdicts}")
