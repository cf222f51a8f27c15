"""PRIV-08, SITE-03: `site log` lists an input beyond `max_abs_delta` as sent, although no delta left the site.

`site submit` exits with 2 before it uploads any chunk. In the control, the invalid input has a NaN instead.
"""

import harness
import numpy as np

cluster, deltas = harness.Cluster(), harness.build_tensors(1)
cluster.run_command("settings", "set", "--max-abs-delta", "1", check=True)
deltas["experts.0.w"][0, 0] = np.nan if harness.IS_CONTROL else 5
result = cluster.submit_deltas(0, 0, deltas, dict.fromkeys(range(4), 100))
assert result.returncode == 2, result.text
print(text := cluster.run_command("site", "log", "--config", cluster.get_kit(0), check=True).stdout)
harness.report_result("no stored receipt" in text, f"`site log` has {text.count('  sent  ')} lines of sent tensors")
