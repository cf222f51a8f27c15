"""OH5b: like OH5, but the site connects to the restored study 2, and no study 3 starts (CORE-02)."""

from harness import Cluster, report_result
from undone_study import list_verdicts, restore_undone_study

cluster = Cluster()
restore_undone_study(cluster)
verdicts = list_verdicts(cluster)
report_result(verdicts != ["refused"], f"the discarded submission is {verdicts}")
