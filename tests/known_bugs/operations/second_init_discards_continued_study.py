"""OH2b: `cluster init` must continue a study whose disks have returned and published a round (CORE-02).

The operator runs `cluster init`, abandons that study for the old disks, and later runs `cluster init` again. Site 0
submits on the old disks, and site 1 in the abandoned study. With --control there is no abandoned study.
"""

from harness import Cluster, report_result
from undone_restore import find_wrong_verdicts, run_undone_restore

INIT_ARGUMENTS = ("cluster", "init", "--model", "model.safetensors")

cluster = Cluster()
run_undone_restore(cluster, INIT_ARGUMENTS)
cluster.wipe_nodes()
cluster.run_command(*INIT_ARGUMENTS, check=True)
wrong_verdicts = find_wrong_verdicts(cluster)
report_result(wrong_verdicts, f"the wrong verdicts are {wrong_verdicts}")
