"""UA2: once a shorter `round_duration` is set for the next round, the open round's close ignores an API outage.

The site has begun its submission when the API ports become unreachable until 3 s after the deadline, which is within
`max_close_delay` (CORE-09, OPS-20). `--control` leaves the setting unchanged.
"""

import time

from harness import IS_CONTROL, Cluster, block_ports, enter_namespaces, exit_with_result, unblock_ports
from submissions import TIMEOUT_SECONDS, close_round, create_submission, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=2, expert_count=2, expert_bytes=1024, round_duration="20s")
submit_delta(cluster, "s0", 0)
close_round(cluster, 1)
outage_end_time = time.monotonic() + get_json(cluster, "/v1/round")["remaining_ms"] / 1000 + 3
if not IS_CONTROL:
    cluster.require_command("settings", "set", "--round-duration", "4s")
manifest, chunks = create_submission(cluster, "s1", 1)
assert cluster.request_with_retry("POST", "/v1/submissions", "s1", manifest, TIMEOUT_SECONDS)[0] == 200
submit_delta(cluster, "s0", 1)
time.sleep(1)
block_ports([node.api_port for node in cluster.nodes])
time.sleep(max(0, outage_end_time - time.monotonic()))
unblock_ports()
status = cluster.send_submission(manifest, chunks, TIMEOUT_SECONDS)["status"]
exit_with_result(status == "deferred", f"the punctual site's status is {status}")
