"""XA7: the status advises a revert to a version that contains the site's outliers (CORE-29, MoefedOutlierMerged).

One of two sites sends deltas 1,000 times too large in each of six rounds, and all are merged. With `--control` there
are three rounds.
"""

import re

import harness

cluster = harness.Cluster(harness.enter_namespaces(), site_count=2)
for version in range(3 if harness.IS_CONTROL else 6):
    deltas = {group: 1000 * cluster.generate_values(version + 1, group) for group in (harness.GATE, 0)}
    cluster.write_tensors(cluster.directory / "deltas.safetensors", deltas)
    (cluster.directory / "tokens.json").write_text('{"0": 100}')
    options = ["--base-version", version, "--deltas", "deltas.safetensors", "--tokens", "tokens.json"]
    cluster.require_command("site", "submit", "--config", "sites/s1.toml", *options)
    cluster.publish_round([0])
(problem,) = (it for it in cluster.get_status()["problems"] if "sent an outlier" in it)
target = int(re.search(r"revert --version (\d+)", problem)[1])
harness.exit_with_result(target != 0, f"only version 0 has no outlier, and the status says: {problem}")
