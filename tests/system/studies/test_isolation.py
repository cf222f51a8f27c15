"""What the sites and the operator of one study learn of the others, on every endpoint."""

import tomllib

from system.harness import ApiCluster
from system.studies.study_api import StudyApi, add_study_operator, format_study_path, write_site_list

HEADERS = {"moefed-feature-level": "5"}
MARKER, EPSILON_MARKER = "marker", 7.654321
CLUSTER_ENDPOINTS = {"POST /v1/link-test", "GET /v1/liveness", "GET /v1/studies", "GET /v1/openapi.json"}


def fill_study(study, site):
    """Publishes a round with markers, and returns the values of the paths' parameters that address its objects."""
    study.publish_round(range(study.expert_count), [site])
    for method, path, body in [
        ("POST", "/v1/evaluations?sequence=1", {"version": 1, "record_count": 100, "metrics": {MARKER: 1}}),
        ("PUT", "/v1/site-state", {"state": "failed", "log": {"source": "installation", "text": MARKER}}),
        ("PUT", "/v1/privacy", {"mode": "public", "charge_count": 0, "max_epsilon": EPSILON_MARKER}),
    ]:
        status, result = study.request_with_retry(method, path, site, body)
        assert status == 200, result
    objects = {"hash": study.get_json("/v1/versions/1")["gate"][0], "id": next(iter(study.acknowledged))}
    return objects | {"name": site, "key": "round-1", "stripe": 0, "version": 1, "round": 1, "expert": 0, "nonce": 1}


def test_no_endpoint_serves_or_changes_another_study():
    def send_request(study, method, path, account):
        path, body = format_study_path(study, path), None if method == "GET" else {}
        status, result = cluster.send_request(cluster.nodes[0], method, path, account, body, 60, HEADERS)
        return status, repr(result).replace(study, "NAME")

    cluster, site = ApiCluster(site_count=2), f"{MARKER}-site"
    cluster.request_json("account", "add", site)
    cluster.tokens[site] = tomllib.loads(cluster.get_kit(site).read_text())["token"]
    for name in ["alice", f"{MARKER}-operator"]:
        add_study_operator(cluster, name)
    cluster.request_json("study", "members", write_site_list(cluster, site))
    own_study = StudyApi(cluster, "sepsis", write_site_list(cluster, "s0", "s1"), "--operators=alice")
    own_study.publish_round(range(cluster.expert_count), ["s0", "s1"])
    options = [write_site_list(cluster, site), f"--operators={MARKER}-operator"]
    other_studies = {"default": cluster, f"{MARKER}-study": StudyApi(cluster, f"{MARKER}-study", *options, seed=2)}
    paths = cluster.get_json("/v1/openapi.json")["paths"]
    endpoints = [(method.upper(), path) for path in paths for method in paths[path] if path.startswith("/v1/")]

    for name, study in other_studies.items():
        objects, actions = fill_study(study, site), study.get_json("/v1/actions")
        for account, (method, pattern) in ((it, endpoint) for it in ["s0", "alice"] for endpoint in endpoints):
            path = pattern.format(**objects) + "?base_version=0" * pattern.endswith(("{id}", "commit"))
            refusal = send_request(name, method, path, account)
            if name != "default":
                assert refusal == send_request("unknown-study", method, path, account), (account, method, path)
            assert refusal[0] in (401, 403) or f"{method} {pattern}" in CLUSTER_ENDPOINTS, (account, method, path)

            status, text = send_request("sepsis", method, path, account)
            assert status not in (0, 500) and (status >= 400 or "{hash}" not in pattern), (account, method, path, text)
            secrets = [it for it in [MARKER, str(EPSILON_MARKER), objects["hash"], objects["id"]] if it not in path]
            assert not any(secret in text + refusal[1] for secret in secrets), (account, method, path, text, refusal)
        manifest, chunks = study.create_submission("s0", 1, [0])
        assert own_study.send_submission(manifest, chunks, timeout=0)["error"][0] == 400
        assert study.get_json("/v1/actions") == actions and study.verify_versions() == []
