"""For tests of the HTTP API itself: each request goes to one chosen node, and is not retried."""

import random

import numpy as np

from system.harness.api_cluster import ApiCluster
from system.harness.wire import GATE, compute_submission_id, encode_raw


class Submission:
    def __init__(self, cluster, site, base_version, tokens, chunks, **manifest_fields):
        self.cluster, self.site, self.base_version, self.chunks = cluster, site, base_version, chunks
        self.manifest = cluster.create_manifest(site, base_version, tokens, chunks, random.getrandbits(64))
        self.manifest.update(manifest_fields)
        self.path = f"/v1/submissions/{compute_submission_id(self.manifest)}"

    def send_begin(self, node=0):
        return self.cluster.request_once("POST", "/v1/submissions", self.site, self.manifest, node)

    def upload_chunk(self, stripe, node=0):
        return self.cluster.request_once("PUT", f"{self.path}/chunks/{stripe}", self.site, self.chunks[stripe], node)

    def send_commit(self, node=0):
        path = f"{self.path}/commit?base_version={self.base_version}"
        return self.cluster.request_once("POST", path, self.site, node=node)

    def submit_all(self, node=0):
        """Returns the receipt, or the first error's body with its `http_status`."""
        status, state = self.send_begin(node)
        if status == 200 and "receipt" not in state:
            for stripe in state["missing_stripes"]:
                status, state = self.upload_chunk(stripe, node)
                if status != 204:
                    return {"http_status": status, **state}
            status, state = self.send_commit(node)
        return state.get("receipt", {"http_status": status, **state})


class DirectCluster(ApiCluster):
    """A `consortium` cluster with a shared backbone. A `node` parameter is a node's index."""

    command_timeout_seconds = 120

    def __init__(self, site_count=8, expert_count=8, expert_row_count=32, settings=None, **options):
        generator = np.random.default_rng(0)
        shapes = {f"experts.{index}.weight": (expert_row_count, 64) for index in range(expert_count)}
        shapes |= {"gate.weight": (expert_count, 64), "body.weight": (16, 64)}
        super().__init__(
            {name: generator.standard_normal(shape, "f4") * np.float32(0.02) for name, shape in shapes.items()},
            site_count=site_count,
            expert_count=expert_count,
            settings={"round_duration": "15m", **(settings or {})},
            privacy="consortium",
            init_options=["--backbone", "shared"],
            **{"node_launcher": ["prlimit", f"--data={3 << 30}"]} | options,
        )

    def request_once(self, method, path, account="operator", body=None, node=0, timeout=20):
        return self.send_request(self.nodes[node], method, path, account, body, timeout)

    def get_json_once(self, path, account="operator", node=0):
        status, result = self.request_once("GET", path, account, node=node)
        assert status == 200, (path, status, result)
        return result

    def send_action(self, action, node=0, **fields):
        body = {"request_id": random.getrandbits(52), "action": {"action": action, **fields}}
        return self.request_once("POST", "/v1/actions", body=body, node=node)

    def prepare_submission(self, site, base_version, tokens, scale=1e-3, **manifest_fields):
        generator = np.random.default_rng()
        chunks = {
            stripe: encode_raw(generator.standard_normal(end - start, "f4") * np.float32(scale))
            for stripe, (group, start, end) in enumerate(self.stripes)
            if group == GATE or group in tokens
        }
        return Submission(self, site, base_version, tokens, chunks, **manifest_fields)

    def close_round(self):
        """Closes the open round, and returns the latest version after its publication or after 20 s."""
        open_round = self.get_json_once("/v1/round")["open_round"]
        status, result = self.send_action("close_round", round=open_round)
        assert status == 200, (status, result)
        path = f"/v1/round?min_version={open_round}&wait_ms=20000"
        return self.request_once("GET", path, timeout=25)[1].get("version")
