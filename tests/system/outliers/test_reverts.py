"""The outlier rule around reverts."""

import re

from system.harness import GATE, ApiCluster


def test_status_advises_a_version_without_the_outliers():
    """A site's outliers are in several rounds."""
    cluster = ApiCluster(site_count=2)
    for version in range(6):
        deltas = {group: 1000 * cluster.generate_values(version + 1, group) for group in (GATE, 0)}
        cluster.write_tensors(cluster.directory / "deltas.safetensors", deltas)
        (cluster.directory / "tokens.json").write_text('{"0": 100}')
        options = ["--base-version", version, "--deltas", "deltas.safetensors", "--tokens", "tokens.json"]
        cluster.request_json("site", "submit", "--config", "sites/s1.toml", *options)
        cluster.publish_round([0])
    (problem,) = (it for it in cluster.get_status()["problems"] if "sent an outlier" in it)
    target = int(re.search(r"revert --version (\d+)", problem)[1])
    assert target == 0, f"only version 0 has no outlier, and the status says: {problem}"


def test_undone_revert_to_a_republished_version_refuses_no_site():
    """An earlier revert has published the target."""
    cluster = ApiCluster(site_count=6)
    generate_values = cluster.generate_values
    for scale in (1 / 64, 1 / 16, 1 / 4, 1, 1, 1):
        cluster.generate_values = lambda seed, group, scale=scale: scale * generate_values(seed, group)
        latest_version = cluster.publish_round([0], cluster.sites)
    for target in (latest_version - 1, 0, latest_version + 1):
        cluster.request_json("model", "revert", "--version", target)
    receipts = [cluster.submit_deltas(site, [0]) for site in cluster.sites]
    verdicts = [receipt["reason"] or receipt["status"] for receipt in receipts]
    assert "outlier" not in verdicts, f"the next round's verdicts are {verdicts}"


def test_undone_revert_refuses_no_unchanged_site():
    """The figures return to those of the new target."""
    cluster = ApiCluster(site_count=6)
    generate_values = cluster.generate_values
    for scale in (1 / 64, 1 / 16, 1 / 4, 1, 1, 1):
        cluster.generate_values = lambda seed, group, scale=scale: scale * generate_values(seed, group)
        latest_version = cluster.publish_round([0], cluster.sites)
    for target in (0, latest_version):
        cluster.request_json("model", "revert", "--version", target)
    receipts = [cluster.submit_deltas(site, [0]) for site in cluster.sites]
    verdicts = [receipt["reason"] or receipt["status"] for receipt in receipts]
    assert "outlier" not in verdicts, f"the next round's verdicts are {verdicts}"
