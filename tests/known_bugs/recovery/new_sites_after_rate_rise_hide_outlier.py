"""VA5: new sites are stored with the rate that an empty round had before a rise, which multiplies the outlier limit.

Four sites train at 1e-4. The operator pauses, raises `learning_rate` to 1e-3 and resumes, and six further sites join.
Every honest delta equals the configured rate, and the last site sends 200 times that. With `--control` all ten sites
take part from the first round.
"""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result
from submissions import close_round, get_json, submit_delta

cluster = Cluster(enter_namespaces(), site_count=10, expert_count=2, expert_bytes=4096)
sites = list(cluster.sites)
cluster.require_command("settings", "set", "--training-config", '{"learning_rate": 1e-4}')
for base_version in range(2):
    for site in sites if IS_CONTROL else sites[:4]:
        assert submit_delta(cluster, site, base_version, delta=1e-4)["status"] == "accepted"
    close_round(cluster, base_version + 1)
cluster.require_command("round", "pause")
cluster.require_command("settings", "set", "--training-config", '{"learning_rate": 1e-3}')
cluster.require_command("round", "resume")
assert get_json(cluster, "/v1/round")["training_config"] == {"learning_rate": 1e-3}
for site in sites[1:]:
    assert submit_delta(cluster, site, 2, delta=1e-3)["status"] == "accepted"
receipt = submit_delta(cluster, sites[0], 2, delta=0.2)
close_round(cluster, 3)
problems = [problem for problem in get_json(cluster, "/v1/status")["problems"] if "outlier" in problem.lower()]
exit_with_result(
    receipt["reason"] != "outlier",
    f"200 times the RMS of all nine peers is {receipt['status']}, and the status reports {problems}",
)
