"""OH5: a site keeps `accepted` for a round of the returned old cluster, which the restore of the next study discards.

Promise: CORE-02. A receipt is `stale_base` exactly if its round was discarded.

Study 2 starts and is backed up. The disks of study 1 return and publish a round. The operator restores study 2, which
lacks that round, and starts study 3. With --control the restore is of study 1's backup, which lacks that round too.
"""

from harness import Cluster, report_result, start_next_study
from undone_study import list_verdicts, restore_undone_study

cluster = Cluster()
restore_undone_study(cluster)
start_next_study(cluster)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["refused"], f"the discarded submission is {verdicts}")
