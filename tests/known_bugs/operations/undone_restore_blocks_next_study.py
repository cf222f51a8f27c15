"""TC2b: after a restore was undone, `study start` refuses the last backup of the old cluster (docs/study.md).

In the next study, the old cluster's submissions must stay accepted, and that of the undone restore must be refused.
With --control there is no restore.
"""

from harness import Cluster, report_result
from undone_restore import find_wrong_verdicts, run_undone_restore

cluster = Cluster()
run_undone_restore(cluster)
cluster.run_command("study", "finish", check=True)
cluster.run_command("backup", "create", "backups/last", check=True)
cluster.wipe_nodes()
result = cluster.print_command("study", "start", "--after", "backups/last", "--model", "model.safetensors")
if result.returncode:
    report_result(True, f"`study start` exits with {result.returncode}")
wrong_verdicts = find_wrong_verdicts(cluster)
report_result(wrong_verdicts, f"the wrong verdicts in the next study are {wrong_verdicts}")
