"""A site for `moefed run`. It adds 0.125 in each round, and reports its lowest loss for version 1."""

import os

import moefed
from system.harness import create_constant_tensors

with moefed.Site(os.environ["MOEFED_SITE_CONFIG"]) as site:
    version = -1
    while True:
        version = site.sync(min_version=version + 1).version
        site.report_metrics({"loss": abs(version - 1) + 0.5}, version=version, record_count=100)
        if version >= int(os.environ["MOEFED_LAST_VERSION"]):
            break
        counts = dict.fromkeys(range(4), 100)
        site.submit(version, create_constant_tensors(0.125), tokens=counts, records=counts)
