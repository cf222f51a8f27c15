"""Study packages, and the agents of a `Cluster`'s sites."""

import json
import os
import subprocess
import textwrap
from pathlib import Path

import numpy as np
import psutil

from system.harness import create_directory, wait_until

TIMEOUT_SECONDS = 120
NUMPY_PROGRAM = """
import json, os, pathlib
import numpy as np
import moefed

dataset = json.loads(pathlib.Path(os.environ["MOEFED_DATASET"], "patients.json").read_text())
{preamble}
with moefed.Site("site.toml") as site:
    site.resume_submissions()
    version = max((it.base_version + 1 for it in site.list_receipts() if it.is_acknowledged), default=0)
    while (snapshot := site.sync(min_version=version)).version < float(os.environ.get("MOEFED_LAST_VERSION", "inf")):
        weights = snapshot.read_weights(range(4))
        deltas = {{name: np.full_like(array, {scale} * dataset["delta"]) for name, array in weights.items()}}
        receipt = site.submit(snapshot.version, deltas, dict.fromkeys(range(4), 100))
        {epilogue}
        version = snapshot.version + 1
"""
PRIVATE_LOOP = """
import os
import torch
import moefed.torch

class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = torch.nn.Linear(8, 4, bias=False)
        self.experts = torch.nn.ModuleList(torch.nn.Linear(8, 2, bias=False) for _ in range(4))

    def forward(self, tokens):
        scores, choices = self.gate(tokens).softmax(1).topk(1)
        outputs = torch.zeros(len(tokens), 2)
        for expert in choices.unique().tolist():
            rows = torch.where(choices[:, 0] == expert)[0]
            outputs = outputs.index_add(0, rows, self.experts[expert](tokens[rows]) * scores[rows])
        return outputs

def create_model():
    return Model()

def compute_loss(model, records):
    return (model(records) - 1).square().mean()

def compute_metrics(model, records):
    return {"loss": compute_loss(model, records)}

def train():
    patients = {f"patient-{index}": torch.randn(8, 8) for index in range(150)}
    with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], create_model) as site:
        for training_round in site.iterate_rounds():
            training_round.evaluate_patients(patients, compute_metrics, {"loss": (0, 5)})
            training_round.train_patients(patients, compute_loss)
            training_round.submit()
"""


def create_private_model():
    """Returns the weights for `PRIVATE_LOOP`."""
    generator = np.random.default_rng(0)
    shapes = {"gate.weight": (4, 8)} | {f"experts.{expert}.weight": (2, 8) for expert in range(4)}
    return {name: generator.standard_normal(shape, "f4") for name, shape in shapes.items()}


def format_numpy_program(scale=1, preamble="", epilogue=""):
    """Returns a program that adds `scale` times its data set's `delta` to every weight in each round."""
    return NUMPY_PROGRAM.format(scale=scale, preamble=textwrap.dedent(preamble), epilogue=epilogue)


def write_dataset(directory, **values):
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "patients.json").write_text(json.dumps({"delta": 0.125, "is_synthetic": False} | values))
    return directory


def write_package(program, files=None, specification=""):
    directory = create_directory()
    write_dataset(directory / "synthetic", delta=0.5, is_synthetic=True)
    text = 'command = ["python", "train.py"]\ndataset = "notes"\nsynthetic_patients = "synthetic"\nepsilon = 4\n'
    for name, contents in {"study.toml": text + specification, "train.py": program, **(files or {})}.items():
        (directory / name).write_text(contents)
    return directory


def publish_package(cluster, directory, *options):
    return cluster.request_json("study", "publish", directory, *options)["package_hash"]


def get_site_states(cluster, *options):
    return {site["name"]: site["state"] for site in cluster.request_json("sites", *options)["sites"]}


def list_sandbox_processes():
    """Returns the processes in a PID namespace other than the test's, which only sandboxes create."""
    own_namespace, processes = Path("/proc/self/ns/pid").readlink(), []
    for process in psutil.process_iter():
        try:
            if Path(f"/proc/{process.pid}/ns/pid").readlink() != own_namespace:
                processes.append(process)
        except OSError:
            continue
    return processes


class Agent:
    def __init__(self, cluster, site, settings=None, environment=None, **dataset_values):
        """`settings` are keys of the kit's [agent] section, and `environment` has further variables for the agent."""
        self.cluster, self.name, self.kit = cluster, cluster.get_site_name(site), cluster.get_kit(site)
        self.dataset = write_dataset(cluster.directory / "datasets" / self.name, **dataset_values)
        self.log_path, self.environment = cluster.directory / f"{self.name}.log", environment or {}
        self.process = None
        settings = {"environment_directory": str(cluster.directory / "environments")} | (settings or {})
        with self.kit.open("a") as kit:
            kit.write("\n[agent]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
            kit.write(f'[agent.datasets]\nnotes = "{self.dataset}"\n')

    def start_process(self):
        with self.log_path.open("a") as log:
            command = [self.cluster.binary, "site", "agent", "--config", self.kit]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | self.environment)
        return self

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def approve_package(self, package_hash, *options):
        self.cluster.run_command("site", "approve", package_hash, "--config", self.kit, *options, check=True)
        return self

    def get_study_directory(self, study="default"):
        return self.cluster.get_state_directory(self.name) / "agent" / "studies" / study

    def wait_until(self, predicate):
        """Like `wait_until`, with the logs after a timeout."""
        try:
            return wait_until(predicate, TIMEOUT_SECONDS, 0.25)
        except TimeoutError:
            for path in self.log_path, *self.get_study_directory("").glob("*/output.log"):
                print(path, path.read_text()[-4000:], sep="\n")
            raise

    def wait_for_state(self, state, *options):
        self.wait_until(lambda: get_site_states(self.cluster, *options)[self.name] == state)

    def list_receipts(self, *options):
        return self.cluster.request_json("receipts", self.name, *options)["receipts"]

    def wait_for_receipts(self, count, *options):
        return self.wait_until(lambda: len(receipts := self.list_receipts(*options)) >= count and receipts)
