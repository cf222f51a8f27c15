# The demo's metrics covered only some sites on a slow disk

**Found by.** A model, from a timeout of the demo's end-to-end test on an overloaded machine.

**Symptom.** With each fsync of the demo's process delayed by 300 ms and rounds of 1 s, a version had the metrics of 8 or 9 of the 24 sites.

**Cause.** The sites reported one after another, and a version's metrics are final three rounds later. The test waited for all 24 in the first
version that it listed, which could then never happen.

**Fix.** The sites report concurrently. With the same delay, each of 17 versions had all 24.

**Test.** `demo_reports_metrics_survives_a_killed_node_and_leaves_nothing_behind_after_ctrl_c`, which injects no delay. It now accepts any
version after the restart, because a late report is legitimate.
