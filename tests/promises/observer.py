"""Reads through the HTTP API and the operator's commands, during the faults and after them."""

import contextlib
import random

from safetensors.numpy import load_file

from .cluster import MAX_STALENESS, ProgressError
from .model import compute_digests
from .sites import PRIVATE_MARKER

ALARM_METRICS = ("moefed_diverged_nodes", "moefed_archive_lost_records")


class Observer:
    def __init__(self, cluster, seed):
        self.cluster, self.history = cluster, cluster.history
        self.random = random.Random(f"{seed}/observer")
        self.manifests = {}
        self.markers = {}

    def poll_round(self, stop_event):
        """Read the round from arbitrary nodes, without the header that would make a stale node wait."""
        while not stop_event.wait(0.05):
            if nodes := self.cluster.get_running_nodes():
                account = self.random.choice(self.cluster.site_names)
                response = self.cluster.send_request(self.random.choice(nodes), account, "GET", "/v1/round", None, 1)
                self.history.record_event("read", **response)

    def export_version(self, version):
        path = self.history.path.with_name("export.safetensors")
        result = self.cluster.run_command(
            "model", "export", "--exact", "--version", version, "--output", path, timeout_seconds=60
        )
        digests = None
        if result["exit_status"] == 0:
            digests = compute_digests(weights := load_file(path))
            self.markers[version] = {name: tensor for name, tensor in weights.items() if name.endswith(".marker")}
        return self.history.record_event("export", version=version, digests=digests, **result)

    def audit_version(self, version):
        result = self.cluster.run_command("audit", "--version", version, timeout_seconds=60)
        return self.history.record_event("audit", version=version, **result)

    def inspect_round(self, version, send_request):
        """Read a round's record and one of its manifests, then repeat that begin and probe it from other accounts."""
        node = self.random.choice(self.cluster.get_running_nodes() or ["node-0"])
        record = self.history.record_event("record", **send_request(node, "auditor", "GET", f"/v1/rounds/{version}"))
        if record["status"] != 200 or not record["output"]["contributions"]:
            return
        submission_id = self.random.choice(record["output"]["contributions"])["submission_id"]
        manifest = send_request(node, "auditor", "GET", f"/v1/submissions/{submission_id}/manifest")
        if self.history.record_event("manifest", **manifest)["status"] == 200:
            self.manifests[submission_id] = manifest["output"]
            self.repeat_begin(node, self.random.choice(list(self.manifests)), send_request)
            self.probe_access(node, submission_id, version, send_request)

    def repeat_begin(self, node, submission_id, send_request):
        manifest = self.manifests[submission_id]
        response = send_request(node, manifest["site"], "POST", "/v1/submissions", manifest)
        self.history.record_event("begin", submission_id=submission_id, **response)

    def probe_access(self, node, submission_id, version, send_request):
        """Send the requests that docs/api.md denies to each role."""
        manifest = self.manifests[submission_id]
        other_site = self.random.choice([name for name in self.cluster.site_names if name != manifest["site"]])
        submission, query = f"/v1/submissions/{submission_id}", f"?base_version={manifest['base_version']}"
        chunk = f"{submission}/chunks/{manifest['chunks'][0]['stripe']}"
        private_paths = [
            *(submission + query, f"{submission}/manifest", chunk, f"/v1/sites/{manifest['site']}/receipts"),
            *(f"/v1/rounds/{version}", f"/v1/rounds/{version}/activity"),
            *("/v1/status", "/v1/accounts", "/v1/actions", "/v1/backup", "/metrics"),
        ]
        pause_action = {"request_id": self.random.getrandbits(48), "action": {"action": "pause_rounds"}}
        requests = [(account, "GET", path, None) for account in (other_site, "anonymous") for path in private_paths]
        requests += [
            (other_site, "POST", "/v1/submissions", manifest),
            (other_site, "POST", f"{submission}/commit{query}", None),
            (other_site, "PUT", chunk, b"\0"),
            (other_site, "POST", "/v1/actions", pause_action),
            ("auditor", "POST", "/v1/actions", pause_action),
            ("operator", "GET", chunk, None),
            ("anonymous", "GET", "/v1/versions/latest", None),
        ]
        for request in requests:
            if self.history.record_event("probe", **send_request(node, *request))["status"] is None:
                return

    def follow_versions(self, stop_event):
        inspected_version = 0
        while not stop_event.wait(0.3):
            status = self.cluster.get_status()
            if status and status["version"] > inspected_version:
                inspected_version = status["version"]
                self.audit_version(inspected_version)
                self.export_version(inspected_version)
                self.inspect_round(inspected_version, self.cluster.send_request)

    def record_alarms(self, node):
        text = self.cluster.require_response(node, "operator", "GET", "/metrics", is_binary=True)["output"].decode()
        samples = [line.rsplit(" ", 1) for line in text.splitlines() if line.startswith(ALARM_METRICS)]
        self.history.record_event("alarms", node=node, values={name: float(value) for name, value in samples})

    def collect_final_state(self):
        """Read every permanent record from every node, and every retained version. Rounds must be paused."""
        status = self.cluster.wait_until_ready()
        for node in self.cluster.get_running_nodes():
            self.history.record_event("read", **self.cluster.require_response(node, "operator", "GET", "/v1/round"))
            for version in range(1, status["version"] + 1):
                response = self.cluster.require_response(node, "auditor", "GET", f"/v1/rounds/{version}")
                if self.history.record_event("record", **response)["status"] != 200:
                    raise ProgressError(f"the record of round {version} is unreadable: {response}")
            self.record_alarms(node)
        for submission_id in self.manifests:
            node = self.random.choice(self.cluster.get_running_nodes())
            self.repeat_begin(node, submission_id, self.cluster.require_response)
        for site in self.cluster.site_names:
            receipts = self.cluster.require_command("receipts", site)["receipts"]
            self.history.record_event("receipts", site=site, receipts=receipts)
        results = [self.export_version(version) for version in status["retained_versions"]]
        results.append(self.audit_version(status["version"]))
        # The hold of an earlier download can expire meanwhile. `check_version_history` covers what must remain.
        status = self.cluster.wait_until_ready()
        oldest_version = status["version"] - self.cluster.retained_rounds - MAX_STALENESS
        released_versions = set(range(oldest_version)) - set(status["retained_versions"])
        results = [it for it in results if not (it["exit_status"] == 3 and it["version"] in released_versions)]
        if failures := [result for result in results if result["exit_status"] != 0]:
            raise ProgressError(f"a retained version is unreadable: {failures}")
        self.history.record_event("final_status", status=status)

    def scan_node_files(self):
        """Search the nodes' data and logs for the sites' private marker and for tokens."""
        secrets = {"marker": PRIVATE_MARKER} | {name: token for name, token in self.cluster.tokens.items() if token}
        paths = [*self.cluster.directory.glob("nodes/*/data/**/*"), *self.cluster.directory.glob("node-*.log")]
        matches = []
        for path in paths:
            # A running node deletes released files concurrently.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                matches += [[str(path), name] for name, secret in secrets.items() if secret.encode() in content]
        self.history.record_event("scan", matches=matches)
