"""`moefed run`, with sites that use the NumPy API."""

import json
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from moefed.testing import find_binary
from plain_model import wait_until

PRELUDE = """
import fcntl, itertools, os, pathlib, signal, sys, time
import numpy as np
import moefed
index, site = int(os.environ["MOEFED_SITE_INDEX"]), moefed.Site(os.environ["MOEFED_SITE_CONFIG"])

def train(min_version, **options):
    snapshot = site.sync(min_version=min_version)
    site.report_metrics({"loss": abs(snapshot.version - 1) + index}, version=snapshot.version, record_count=100)
    deltas = {name: np.full_like(it, 1 + 2 * index) for name, it in snapshot.read_weights([0]).items()}
    site.submit(snapshot.version, deltas, {0: 1000}, **{"records": {0: 1000}} | options)
"""
SITE_WITH_WORKER = """
    if index == 0:
        fcntl.flock(lock_file := open("lock", "w"), fcntl.LOCK_EX)
        if os.fork() == 0:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            os.closerange(1, 3)
            pathlib.Path("started").touch()
        time.sleep(600)
    while not os.path.exists("started"):
        time.sleep(0.01)
"""


@pytest.fixture(autouse=True)
def enter_study_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_file({name: np.zeros((1, 4), np.float32) for name in ("gate.weight", "experts.0.weight")}, "model.safetensors")


def build_command(script, options=""):
    options = f"--model=model.safetensors --nodes=3 --sites=2 --data-dir=run {options}"
    return [find_binary(), "run", *options.split(), "--", sys.executable, "-c", PRELUDE + textwrap.dedent(script)]


def run_study(script, options="", expected_status=0):
    result = subprocess.run(build_command(script, options), capture_output=True, text=True, timeout=240)
    assert result.returncode == expected_status, result.stderr
    return result


def read_weight(path):
    return load_file(path)["experts.0.weight"][0, 0]


def verify_processes_have_ended():
    node_ids = [path.read_text().strip() for path in Path("run/nodes").glob("*/pid")]
    assert len(node_ids) == 3
    wait_until(lambda: not any(Path("/proc", node_id, "exe").exists() for node_id in node_ids))
    subprocess.run(["flock", "--timeout=60", "lock", "true"], check=True)


def test_endless_script_stops_after_the_last_round_and_the_best_version_is_exported():
    script = "print('limit', site.max_uplink_mbps)\nfor version in itertools.count(): train(version)"
    result = run_study(script, "--rounds=3 --best-metric=min:loss --output=best.safetensors --uplink-mbps=20 --json")
    output = json.loads(result.stdout)
    assert (output["version"], output["metrics"]["best"]["version"], read_weight("best.safetensors")) == (3, 1, 2)
    assert [it["means"]["loss"]["mean"] for it in output["metrics"]["versions"]] == [1.5, 0.5, 1.5, 2.5]
    assert "loss site-001 100 2.0000 1.0000 3.0000 3.0000 2.5000 3" in " ".join(result.stderr.split())
    assert "[site-001] limit 20.0" in result.stderr and "Published version 3" in result.stderr
    assert "Wrote version 4" in run_study("train(3)", "--rounds=1 --output=last.safetensors").stderr


def test_run_ends_with_its_sites_and_continues_in_the_same_directory():
    assert "loss" in run_study("train(0); train(1)").stdout.lower()
    script = "train(2, records={0: 1 + 999 * index}); time.sleep(600)"
    result = run_study(script, "--rounds=1 --exit-timeout=100ms --output=last")
    assert read_weight("last/model.safetensors") == 2 + 2 + 3, "the round must close without the site that withheld"
    assert "--exit-timeout 100ms: site-000, site-001" in result.stderr


def test_sites_that_exit_before_the_last_round_fail_the_run():
    assert "without a submission for round 2" in run_study("train(0)", "--rounds=2", expected_status=1).stderr


@pytest.mark.parametrize(
    ("statement", "message"),
    [("sys.exit(7)", "exited with status 7"), ("os.kill(os.getpid(), 9)", "was killed by signal 9")],
)
def test_failed_site_is_named_and_stops_everything(statement, message):
    result = run_study(f"{SITE_WITH_WORKER}    print('the cause', end=''); {statement}", expected_status=1)
    assert f"[site-001] the cause\nerror: site-001 {message}" in result.stderr
    verify_processes_have_ended()


@pytest.mark.parametrize(("signal_number", "expected_status"), [(signal.SIGINT, 1), (signal.SIGKILL, -9)])
def test_signal_stops_everything(signal_number, expected_status):
    with subprocess.Popen(build_command(SITE_WITH_WORKER)) as process:
        try:
            wait_until(Path("started").exists)
        finally:
            process.send_signal(signal_number)
    assert process.returncode == expected_status
    verify_processes_have_ended()


def test_sigkill_lets_a_launcher_end_its_workers_in_other_process_groups():
    script = """
        if index == 0:
            fcntl.flock(lock_file := open("lock", "w"), fcntl.LOCK_EX)
            if (worker_id := os.fork()) == 0:
                time.sleep(120)
                os._exit(0)
            os.setpgid(worker_id, worker_id)
            signal.signal(signal.SIGTERM, lambda *_: os.kill(worker_id, signal.SIGKILL))
            pathlib.Path("started").touch()
        time.sleep(600)
    """
    with subprocess.Popen(build_command(script)) as process:
        try:
            wait_until(Path("started").exists)
        finally:
            process.kill()
    verify_processes_have_ended()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_stops_a_worker_in_another_session_that_ignores_sigterm(signal_number):
    script = SITE_WITH_WORKER.replace("os.closerange(1, 3)", "os.closerange(1, 3); os.setsid(); signal.alarm(120)")
    with subprocess.Popen(build_command(script)) as process:
        try:
            wait_until(Path("started").exists)
        finally:
            process.send_signal(signal_number)
    verify_processes_have_ended()


def test_missing_program_is_bad_input():
    result = subprocess.run([*build_command("")[:-3], "./absent"], capture_output=True, text=True, timeout=240)
    assert result.returncode == 2 and 'cannot run "./absent"' in result.stderr


@pytest.mark.parametrize(
    "option",
    [
        "--output=absent/best.st",
        "--output=model.safetensors/best",
        "--reserve=0=north",
        "--reserve=1=site-000",
        "--zones=4",
    ],
)
def test_bad_option_is_refused_before_the_cluster_is_created(option):
    assert option.split("=")[0] in run_study("train(0)", option, expected_status=2).stderr
    assert not Path("run").exists()


def test_best_metric_that_no_site_reports_exports_nothing():
    result = run_study("train(0)", "--rounds=1 --best-metric=max:accuracy --output=best", expected_status=3)
    assert "no site has reported the best_metric accuracy. Recently reported metrics: loss" in result.stderr
    assert not Path("best").exists()


@pytest.mark.parametrize(
    ("script", "option", "message"),
    [
        ("time.sleep(600)", "--round-timeout=1s", "waiting for site-000, site-001"),
        ("train(0, records={0: 1}); time.sleep(600)", "", "round 1 cannot close: every site withheld"),
    ],
)
def test_run_ends_although_no_site_submits(script, option, message):
    assert message in run_study(script, f"--rounds=1 {option}", expected_status=1).stderr


def test_resumed_run_applies_its_settings_and_reservations_to_its_first_round():
    script = "it = site.get_round(); print(it.training_config, sorted(it.reserved_experts)); train(it.version)"
    run_study(script, '--rounds=1 --training-config={"lr":1}')
    options = '--training-config={"lr":2} --reserve=0=site-000,site-001 --best-metric=max:loss --output=run/best.st'
    assert "[site-001] {'lr': 2} [0]" in run_study(script, f"--rounds=1 {options}").stderr
    assert read_weight("run/best.st") == 0
    assert "reserved for site-001" in run_study(script, "--reserve=0=site-000", expected_status=3).stderr


TWO_LAYER_SITE = """
import torch, moefed.torch
site.close()
def create_layer():
    experts = torch.nn.ModuleList([torch.nn.Linear(4, 4, bias=False)])
    return torch.nn.ModuleDict({"gate": torch.nn.Linear(4, 1, bias=False), "experts": experts})
model = torch.nn.ModuleDict({"layers": torch.nn.ModuleList([create_layer(), create_layer()])})
with moefed.torch.Site(os.environ["MOEFED_SITE_CONFIG"], model, routing="manual") as site:
    for training_round in site.iterate_rounds():
        for expert, patient_count in enumerate([70, 10] if index == 0 else [20, 0]):
            training_round.add_records(range(patient_count))
            site.record_routing(torch.full([patient_count], expert), is_training=True)
        sum(parameter.sum() for parameter in model.parameters()).backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        training_round.submit()
"""


def test_run_ends_with_the_merged_share_and_the_layers_and_sites_without_a_contribution():
    shapes = {"gate.weight": (1, 4), "experts.0.weight": (4, 4)}
    tensors = {
        f"layers.{layer}.{name}": np.zeros(shape, np.float32) for layer in range(2) for name, shape in shapes.items()
    }
    save_file(tensors, "model.safetensors")
    rules = {"{layer}.experts.{expert}.*": "expert", "{layer}.gate.weight": "router"}
    Path("layout.toml").write_text(
        "format = 1\n"
        + "".join(f'[[rule]]\npattern = "{pattern}"\nrole = "{role}"\n' for pattern, role in rules.items())
    )
    result = run_study(TWO_LAYER_SITE, "--layout=layout.toml --rounds=1 --json")
    assert json.loads(result.stdout)["summary"]["sites"]["site-000"] == {"trained": 80, "merged": 70}
    assert result.stderr.splitlines()[-4:-1] == [
        "Merged 70 tokens into 1 of 2 experts: 70.0% of the tokens that the sites trained.",
        "Layers that received no training: layers.1.gate (experts 1 to 1).",
        "Sites that sent no training: site-001.",
    ]
