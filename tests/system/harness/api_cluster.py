"""A cluster with a generated model, and an HTTP client that shares no code with the product."""

import http.client
import json
import random
import ssl
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from blake3 import blake3
from safetensors.numpy import save_file

from system.harness.cluster import Cluster
from system.harness.expectations import measure_wait
from system.harness.wire import GATE, compute_stripes, compute_submission_id, describe_chunks, encode_raw, merge_deltas

ROUTER_ROW_LENGTH = 16
RETRYABLE_STATUSES = (0, 429, 503, 507)
UPLOAD_POOL = ThreadPoolExecutor(12)


def convert_to_tensors(groups):
    return {
        "gate.weight" if group == GATE else f"experts.{group}.w": values.reshape(-1, ROUTER_ROW_LENGTH)
        for group, values in groups.items()
    }


class ApiCluster(Cluster):
    """Its rounds last an hour unless `settings` has `round_duration`, and its constructor waits until it is ready."""

    command_timeout_seconds = 60
    request_timeout_seconds = 6

    def __init__(self, model=None, *, site_count=4, expert_count=8, expert_bytes=65536, settings=None, **options):
        """`model` replaces the generated one, which `verify_versions` and `submit_with_cli` require."""
        self.expert_count, self.expert_length, self.thread_state = expert_count, expert_bytes // 4, threading.local()
        if model is None:
            self.initial_weights = {group: self.generate_values(0, group) for group in range(GATE, expert_count)}
            model = convert_to_tensors(self.initial_weights)
        super().__init__(model, site_count=site_count, settings={"round_duration": "1h", **(settings or {})}, **options)
        admin = tomllib.loads((self.directory / "admin.toml").read_text())
        self.tokens = {site: tomllib.loads(self.get_kit(site).read_text())["token"] for site in self.sites}
        self.tokens.update(operator=admin["operator_token"], auditor=admin["auditor_token"])
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.group_lengths = {}
        for name, values in model.items():
            group = int(name.split(".")[1]) if name.startswith("experts.") else GATE
            self.group_lengths[group] = self.group_lengths.get(group, 0) + values.size
        self.stripes = compute_stripes(self.group_lengths, self.get_json("/v1/model")["striping"])
        self.acknowledged = {}
        """The manifest and the receipt of each acknowledged submission, by its id."""
        assert measure_wait(self.is_ready, 60), "the new cluster is not ready"

    def generate_values(self, seed, group):
        length = self.expert_count * ROUTER_ROW_LENGTH if group == GATE else self.expert_length
        return (np.random.default_rng([seed, group + 1]).random(length, "f4") - np.float32(0.5)) / np.float32(64)

    def write_tensors(self, path, groups):
        save_file(convert_to_tensors(groups), path)

    # Requests

    def send_request(self, node, method, path, account="operator", body=None, timeout=None, headers=None):
        """Returns the HTTP status, which is 0 if the outcome is unknown, and the JSON or bytes of the response."""
        timeout = timeout or self.request_timeout_seconds
        connections, is_json = self.thread_state.__dict__.setdefault("connections", {}), isinstance(body, dict | list)
        all_headers = {
            "Content-Type": "application/json" if is_json else "application/octet-stream",
            "moefed-feature-level": "3",
            **({"Authorization": f"Bearer {self.tokens[account]}"} if account else {}),
            **(headers or {}),
        }
        reused = connections.pop(node, None)
        connection = reused or http.client.HTTPSConnection(
            "127.0.0.1", node.api_port, context=self.tls_context, timeout=timeout
        )
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, json.dumps(body).encode() if is_json else body, all_headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if reused and not isinstance(error, TimeoutError):
                return self.send_request(node, method, path, account, body, timeout, headers)
            return 0, {"message": repr(error)}
        connections[node] = connection
        return response.status, json.loads(data) if "json" in response.getheader("content-type", "") and data else data

    def request_with_retry(self, method, path, account="operator", body=None, timeout=20):
        """Retries on the running nodes, those without a recent failure first, until a final answer or `timeout`."""
        deadline, failed_at = time.monotonic() + timeout, self.thread_state.__dict__.setdefault("failed_at", {})
        while True:
            candidates = [node for node in self.nodes if node.process] or self.nodes
            node = min(
                candidates, key=lambda node: (max(failed_at.get(node, 0), deadline - timeout - 20), random.random())
            )
            status, result = self.send_request(node, method, path, account, body)
            if status not in RETRYABLE_STATUSES:
                return status, result
            failed_at[node] = time.monotonic()
            if time.monotonic() > deadline:
                return status, result
            time.sleep(0.1)

    def get_json(self, path, account="operator", timeout=20):
        status, result = self.request_with_retry("GET", path, account, timeout=timeout)
        assert status == 200, (path, status, result)
        return result

    def execute_action(self, action, timeout=20, **fields):
        body = {"request_id": random.getrandbits(52), "action": {"action": action, **fields}}
        return self.request_with_retry("POST", "/v1/actions", body=body, timeout=timeout)

    def get_version(self, timeout=20):
        status, result = self.request_with_retry("GET", "/v1/round", timeout=timeout)
        return result["version"] if status == 200 else -1

    def get_status(self):
        status, result = self.request_with_retry("GET", "/v1/status", timeout=10)
        return result if status == 200 else {"nodes": [], "problems": [result]}

    # Submissions

    def create_manifest(self, site, base_version, tokens, chunks, nonce):
        return {
            "cluster_id": self.cluster_id,
            "site": site,
            "base_version": base_version,
            "tokens": {str(expert): count for expert, count in tokens.items()},
            "nonce": nonce,
            "chunks": describe_chunks(chunks),
        }

    def create_submission(self, site, base_version, experts):
        """Returns a manifest and its chunks by stripe. The manifest's nonce is the seed of its deltas."""
        seed, tokens = random.getrandbits(52) + 1, {expert: random.randint(50, 100) for expert in experts}
        deltas = {group: self.generate_values(seed, group) for group in [GATE, *experts]}
        chunks = {
            stripe: encode_raw(deltas[group][start:end])
            for stripe, (group, start, end) in enumerate(self.stripes)
            if group in deltas
        }
        return self.create_manifest(site, base_version, tokens, chunks, seed), chunks

    def send_submission(self, manifest, chunks, timeout=30, should_commit=True):
        """Returns the receipt, or {"error": the last answer} after `timeout`."""
        submission_id, site, deadline = compute_submission_id(manifest), manifest["site"], time.monotonic() + timeout
        path = f"/v1/submissions/{submission_id}"

        def send_request(method, request_path, body=None):
            return self.request_with_retry(method, request_path, site, body, deadline - time.monotonic())

        def upload_chunk(stripe):
            if time.monotonic() > deadline:
                return 0, {"message": f"timeout of {timeout} s"}
            return send_request("PUT", f"{path}/chunks/{stripe}", chunks[stripe])

        while True:
            status, state = send_request("POST", "/v1/submissions", manifest)
            if status == 200 and "receipt" not in state:
                responses = list(UPLOAD_POOL.map(upload_chunk, state["missing_stripes"]))
                if failures := [response for response in responses if response[0] != 204]:
                    status, state = failures[0]
                elif not should_commit:
                    return {}
                else:
                    status, state = send_request("POST", f"{path}/commit?base_version={manifest['base_version']}")
            if status == 200 and "receipt" in state:
                if state["receipt"]["status"] != "refused":
                    self.acknowledged[submission_id] = (manifest, state["receipt"])
                return state["receipt"]
            if time.monotonic() > deadline:
                return {"error": (status, state)}
            time.sleep(0.06)

    def submit_deltas(self, site, experts, timeout=30):
        return self.send_submission(*self.create_submission(site, self.get_version(), list(experts)), timeout=timeout)

    def publish_round(self, experts, sites=("s0",), timeout=30):
        """Submits from each site, closes the round and returns its version."""
        for site in sites:
            receipt = self.submit_deltas(site, experts, timeout)
            assert receipt.get("round"), receipt
        assert (result := self.execute_action("close_round", round=receipt["round"]))[0] == 200, result
        is_published = measure_wait(lambda: self.get_version() >= receipt["round"], timeout, 0.03)
        assert is_published, f"round {receipt['round']} is not published"
        return receipt["round"]

    def sync_with_cli(self, site, kit=None, timeout=8):
        """Runs `moefed site sync`, and returns the result of `run_json_command`."""
        files = ("--config", kit or self.get_kit(site), "--output", f"{site}-model.safetensors")
        return self.run_json_command("site", "sync", *files, "--timeout", f"{timeout}s")

    def submit_with_cli(self, site, base_version, kit=None, timeout=8):
        """Runs `moefed site submit` with deltas for every expert, and returns the result of `run_json_command`."""
        seed, tokens = random.getrandbits(32), dict.fromkeys(range(self.expert_count), 100)
        deltas = convert_to_tensors({group: self.generate_values(seed, group) for group in self.initial_weights})
        arguments = self.build_submit_arguments(site, base_version, deltas, tokens, kit=kit)
        arguments.remove("--json")
        return self.run_json_command(*arguments, "--timeout", f"{timeout}s", timeout=timeout + 60)

    def verify_versions(self):
        """Returns the differences of the round records from the receipts and from the recomputed weights."""
        weights_by_version, errors = {0: self.initial_weights}, []
        for version in range(1, self.get_version() + 1):
            status, record = self.request_with_retry("GET", f"/v1/rounds/{version}")
            if status != 200:
                return [*errors, f"round {version}: HTTP {status} {record}"]
            manifests = {
                key: manifest for key, (manifest, receipt) in self.acknowledged.items() if receipt["round"] == version
            }
            if sorted(manifests) != sorted(contribution["submission_id"] for contribution in record["contributions"]):
                return [*errors, f"round {version} lists other submissions than the receipts"]
            base_version = version - 1 if record.get("reverted_to") is None else record["reverted_to"]
            weights = weights_by_version[version] = self.merge_round(weights_by_version[base_version], manifests)
            hashes = [blake3(weights[group][start:end].tobytes()).digest() for group, start, end in self.stripes]
            if blake3(b"".join(hashes)).hexdigest() != record["version_hash"]:
                errors.append(f"version {version} differs from the recomputed weights")
        return errors

    def merge_round(self, base_weights, manifests):
        weights = base_weights | {GATE: base_weights[GATE].copy()}
        for expert in range(self.expert_count):
            inputs = [
                (manifest["tokens"][str(expert)], manifest["nonce"])
                for manifest in manifests.values()
                if str(expert) in manifest["tokens"]
            ]
            row = slice(expert * ROUTER_ROW_LENGTH, (expert + 1) * ROUTER_ROW_LENGTH)
            weights[expert] = merge_deltas(
                weights[expert], [(count, self.generate_values(seed, expert)) for count, seed in inputs]
            )
            weights[GATE][row] = merge_deltas(
                weights[GATE][row], [(count, self.generate_values(seed, GATE)[row]) for count, seed in inputs]
            )
        return weights
