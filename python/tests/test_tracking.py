"""`moefed metrics --follow`, read back by TensorBoard's own reader and through MLflow's API.

MOEFED_TEST_MLFLOW_URL names a real MLflow server to use. Otherwise a model of its API stands in.
"""

import json
import os
import subprocess
import threading
import time
import uuid
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import moefed
from moefed.testing import LocalCluster

PREFIX = "/api/2.0/mlflow/"


class MlflowModel:
    def __init__(self):
        self.has_experiment, self.runs = False, []

    def handle_request(self, request):
        path, query = request.url.path.removeprefix(PREFIX), request.url.params
        body, result = json.loads(request.content or "{}"), {}
        if path == "experiments/get-by-name" and not self.has_experiment:
            return httpx.Response(404, json={"error_code": "RESOURCE_DOES_NOT_EXIST"})
        if path.startswith("experiments/"):
            self.has_experiment, result = True, {"experiment_id": "1", "experiment": {"experiment_id": "1"}}
        elif path == "runs/create":
            info = {"run_id": str(len(self.runs)), "run_name": body["run_name"]}
            self.runs.append({"info": info, "data": {"tags": body["tags"], "metrics": [], "params": []}})
            result = {"run": self.runs[-1]}
        elif path == "runs/search":
            runs = [it for it in self.runs if "filter" not in body or it["data"]["tags"][0]["value"] in body["filter"]]
            result = {"runs": runs}
        elif path == "runs/log-batch":
            for key in ("metrics", "params"):
                self.runs[int(body["run_id"])]["data"][key] += body.get(key, [])
        elif path == "metrics/get-history":
            metrics = self.runs[int(query["run_id"])]["data"]["metrics"]
            result = {"metrics": [it for it in metrics if it["key"] == query["metric_key"]]}
        return httpx.Response(200, json=result)


class Mlflow(ThreadingHTTPServer):
    """A proxy that can lose the response to the first request of each kind that writes."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        url = os.environ.get("MOEFED_TEST_MLFLOW_URL")
        transport = None if url else httpx.MockTransport(MlflowModel().handle_request)
        self.client = httpx.Client(base_url=url or "http://model", transport=transport, trust_env=False, timeout=60)
        self.experiment, self.loses_responses, self.lost_kinds = f"trial {uuid.uuid4()} & co", False, set()
        self.options = [f"--mlflow=http://127.0.0.1:{self.server_port}", f"--mlflow-experiment={self.experiment}"]

    def list_runs(self):
        response = self.client.get(PREFIX + "experiments/get-by-name", params={"experiment_name": self.experiment})
        body = {"experiment_ids": [response.json().get("experiment", {}).get("experiment_id", "0")]}
        return self.client.post(PREFIX + "runs/search", json=body).json().get("runs", [])

    def read_history(self, name):
        queries = [{"run_id": run["info"]["run_id"], "metric_key": name, "max_results": 99} for run in self.list_runs()]
        pages = [self.client.get(PREFIX + "metrics/get-history", params=query).json() for query in queries]
        metrics = sorted((it for page in pages for it in page.get("metrics", [])), key=lambda it: it["timestamp"])
        return [(it["step"], it["value"]) for it in metrics]


class ProxyHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body, headers = self.rfile.read(int(self.headers["content-length"] or 0)), {"content-type": "application/json"}
        response = self.server.client.request(self.command, self.path, content=body, headers=headers)
        kind = self.path, b'"metrics"' in body
        is_write = self.path.endswith(("create", "log-batch"))
        if self.server.loses_responses and is_write and kind not in self.server.lost_kinds:
            return self.server.lost_kinds.add(kind)
        self.send_response_only(response.status_code)
        self.end_headers()
        self.wfile.write(response.content)

    do_GET = do_POST


@pytest.fixture
def mlflow():
    with Mlflow() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def read_scalars(directory, name):
    reader = EventAccumulator(str(directory)).Reload() if directory.exists() else None
    return [(it.step, it.value) for it in reader.Scalars(name)] if reader and name in reader.Tags()["scalars"] else []


def report_loss(cluster, site_index, version, loss):
    with moefed.Site(cluster.get_site_config(site_index)) as site:
        site.report_metrics({"loss": loss, "top@5": 1}, version=version, record_count=100)


def build_command(cluster, *options):
    return [cluster.binary, "metrics", f"--config={cluster.admin_config}", *map(str, options)]


@contextmanager
def follow_metrics(cluster, *options):
    command = build_command(cluster, "--follow", "--timeout=1s", *options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_follower_writes_each_value_once_through_outages_and_restarts(start_cluster, model, mlflow, tmp_path):
    cluster = start_cluster(model, '--training-config={"learning_rate": 0.5}', round_duration="30s")
    options, directory = [f"--tensorboard={tmp_path / 'runs'}", *mlflow.options], tmp_path / "runs" / "default"

    def wait_for_losses(scalars, history):
        deadline = time.monotonic() + 120
        while (actual := (read_scalars(directory, "loss"), mlflow.read_history("loss"))) != (scalars, history):
            assert time.monotonic() < deadline and process.poll() is None, actual
            time.sleep(0.1)

    mlflow.loses_responses = True
    report_loss(cluster, 0, 0, 4)
    with follow_metrics(cluster, *options) as process:
        wait_for_losses([(0, 4)], [(0, 4)])
        cluster.stop()
        assert any("retrying" in line and "/v1/" in line for line in process.stderr)
        cluster = start_cluster(None)
        cluster.run_command("model", "revert", "--version=0")
        report_loss(cluster, 0, 1, 2)
        wait_for_losses([(0, 4), (1, 2)], [(0, 4), (1, 2)])
        second = subprocess.run(build_command(cluster, options[0]), capture_output=True, text=True, check=False)
        assert second.returncode == 1 and "another `moefed metrics`" in second.stderr

    with next(directory.iterdir()).open("ab") as file:
        file.write(b"\x30\0\0")  # A torn record.
    report_loss(cluster, 1, 0, 6)
    with follow_metrics(cluster, *options) as process:
        wait_for_losses([(0, 5), (1, 2)], [(0, 4), (1, 2), (0, 5)])
    subprocess.run(build_command(cluster, *options), check=True)
    assert len(list(directory.iterdir())) == 2 and mlflow.read_history("loss") == [(0, 4), (1, 2), (0, 5)]
    assert read_scalars(directory, "top@5") == mlflow.read_history("top_at_5") == [(0, 1), (1, 1)]
    [run] = mlflow.list_runs()
    assert run["info"]["run_name"] == "default" and len(mlflow.lost_kinds) == 4
    assert {"key": "training_config.learning_rate", "value": "0.5"} in run["data"]["params"]


def test_two_studies_of_one_name_are_two_runs(cluster, tmp_path):
    with LocalCluster(tmp_path / "other", tmp_path / "initial.safetensors", options=["--public-data"]) as other:
        for study_cluster, loss in [(cluster, 1), (other, 2)] * 2:
            report_loss(study_cluster, 0, 0, loss)
            subprocess.run(build_command(study_cluster, "--tensorboard", tmp_path / "runs"), check=True)
    assert [read_scalars(path, "loss") for path in sorted((tmp_path / "runs").iterdir())] == [[(0, 1)], [(0, 2)]]


def test_runs_have_the_names_and_settings_of_their_studies(cluster, mlflow, tmp_path):
    for study, rate in [("high", 2), ("low", 1)]:
        options = ["--model", tmp_path / "initial.safetensors", f'--training-config={{"rate": {rate}}}']
        cluster.run_command("study", "create", study, *options)
        with moefed.Site(cluster.get_site_config(0), study=study) as site:
            site.report_metrics({"loss": rate}, version=0, record_count=100)
        command = build_command(cluster, f"--study={study}", "--tensorboard", tmp_path / "runs", *mlflow.options)
        subprocess.run(command, check=True)
        assert read_scalars(tmp_path / "runs" / study, "loss") == [(0, rate)]
    parameters = {run["info"]["run_name"]: run["data"]["params"] for run in mlflow.list_runs()}
    differences = [it["key"] for it in parameters["low"] if it not in parameters["high"]]
    assert sorted(differences) == ["training_config", "training_config.rate"]
