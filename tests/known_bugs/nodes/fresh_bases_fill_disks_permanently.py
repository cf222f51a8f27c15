"""UA13: with a high `max_staleness`, unpinned old versions fill the disks and are never released (CORE-17).

One site submits on time in each round, with no fault. With `--control`, `max_staleness` has its default.
"""

import harness

EXPERTS = range(16)

cluster = harness.Cluster(
    harness.enter_namespaces(),
    expert_count=len(EXPERTS),
    expert_bytes=harness.MIB // 4,
    disk_mib=30,
    resources={"reserved_disk_bytes": 2 * harness.MIB},
    max_staleness=1 if harness.IS_CONTROL else 6,
)
try:
    for _ in range(6):
        outcome = cluster.publish_round(EXPERTS, timeout=25)
except AssertionError as error:
    outcome = error
status = cluster.get_status()
harness.exit_with_result(
    isinstance(outcome, AssertionError),
    f"with versions {status['retained_versions']} retained and {status['pinned_versions']} pinned, the last round "
    f"gives {outcome!r}; problems: {status['problems']}",
)
