"""XC10: archive records that fail their checksums on one node do not raise MoefedCorruptData.

With --control the same node's weights are damaged instead.
"""

import contextlib

import numpy as np
from harness import IS_CONTROL, Cluster, build_tensors, report_result, wait_until, wait_until_ready
from scraping import scrape_gauge


def get_corrupt_count():
    return scrape_gauge(cluster, "n0", "moefed_corrupt_blobs_total")


cluster = Cluster(model=build_tensors(0.3))
cluster.run_command("account", "add", "archived-name", check=True)
wait_until_ready(cluster)
pattern = np.full(8, 0.3, "f4").tobytes() if IS_CONTROL else b"archived-name"
directory = cluster.directory / "data/n0" / ("store" if IS_CONTROL else "ledger/archive")
paths = wait_until(lambda: [path for path in directory.rglob("*") if path.is_file() and pattern in path.read_bytes()])
for path in paths:
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(pattern))
        file.write(bytes(len(pattern)))
if not IS_CONTROL:
    # A node verifies its archive at each start, and its weights continuously.
    cluster.stop_nodes("n0")
    cluster.start_nodes("n0")
wait_until_ready(cluster)
with contextlib.suppress(TimeoutError):
    wait_until(get_corrupt_count, 90 if IS_CONTROL else 10)
print((cluster.directory / "n0.log").read_text()[-1500:])
report_result(not get_corrupt_count(), f"moefed_corrupt_blobs_total is {get_corrupt_count()}")
