"""PY-02, PY-04, SITE-06: an input that is rejected as invalid permanently cancels the valid, spooled one.

A background upload is spooled during an outage, and its process ends. The next process submits deltas beyond
`max_abs_delta`, which raises `InvalidInputError`. `resume_submissions` then skips the valid input as replaced. In the
control, the invalid input has a NaN instead.
"""

import harness
import numpy as np

import moefed

cluster, tokens = harness.Cluster(), dict.fromkeys(range(4), 100)
cluster.run_command("settings", "set", "--max-abs-delta", "1", check=True)
with moefed.Site(cluster.get_kit(0)) as site:
    site.sync()
    cluster.stop_nodes()
    site.submit_in_background(0, harness.build_tensors(1), tokens)
cluster.start_nodes()
invalid_deltas = harness.build_tensors(2)
invalid_deltas["experts.0.w"][0, 0] = np.nan if harness.IS_CONTROL else 5
with moefed.Site(cluster.get_kit(0)) as site:
    try:
        raise RuntimeError(f"expected InvalidInputError, got {site.submit(0, invalid_deltas, tokens)}")
    except moefed.InvalidInputError as error:
        print(error)
    receipts = site.resume_submissions()
print(cluster.run_command("site", "log", "--config", cluster.get_kit(0)).stdout)
harness.report_result(
    not any(receipt.is_acknowledged for receipt in receipts),
    f"resume_submissions returned {[str(it.status) for it in receipts]}, expected the valid input to be accepted",
)
