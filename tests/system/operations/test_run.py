"""Interrupted, failed and repeated runs of `moefed run`."""

import os
import signal
import socketserver
import subprocess
import sys
import threading
import time
from pathlib import Path

from safetensors.numpy import load_file, save_file

from system.harness import (
    BINARY,
    allocate_ports,
    create_constant_tensors,
    create_directory,
    create_random_tensors,
    run_command,
    wait_until,
)


def test_run_after_interrupt_does_not_ignore_another_model():
    """Regression: after Ctrl-C at the end of the import, `moefed run` with another --model trains and exports the first
    model.
    """
    directory = create_directory()
    save_file(create_constant_tensors(0.0), directory / "first.safetensors")
    save_file(create_constant_tensors(1.0), directory / "second.safetensors")
    options = ("--data-dir", "run", "--nodes", "3", "--sites", "1", "--rounds", "1", "--output", "output.safetensors")
    site_command = ("--", sys.executable, "-m", "system.operations.local_site")
    process = subprocess.Popen(
        [BINARY, "run", "--model", "first.safetensors", *options, *site_command],
        cwd=directory,
        stdout=subprocess.DEVNULL,
    )
    while process.poll() is None:
        if (directory / "run" / "authority" / "initialized").exists():
            process.send_signal(signal.SIGINT)
            break
    process.wait(60)
    result = run_command("run", "--model", "second.safetensors", *options, *site_command, directory=directory)
    weight = None if result.returncode else load_file(directory / "output.safetensors")["experts.0.w"][0]
    assert weight is None or weight >= 1, (
        f"the run exits with {result.returncode}; its output has the weight {weight}, expected a refusal or 1.125"
    )


def test_second_run_without_metric_exports_last_version():
    """Regression: a second `moefed run` without --best-metric exports the first run's best version instead of its last
    one.
    """
    directory = create_directory()
    save_file(create_constant_tensors(0.0), directory / "model.safetensors")
    options = (
        "--data-dir",
        "run",
        "--model",
        "model.safetensors",
        "--nodes",
        3,
        "--sites",
        1,
        "--rounds",
        2,
        "--output",
        "output.safetensors",
    )
    site_command = ("--", sys.executable, "-m", "system.operations.local_site")
    run_command("run", *options, "--best-metric", "min:loss", *site_command, directory=directory, check=True)
    run_command("run", *options, *site_command, directory=directory, check=True)
    weight = load_file(directory / "output.safetensors")["experts.0.w"][0]
    assert weight == 0.5, f"the output has the weight {weight}, expected version 4's 0.5"


def run_study(directory, learning_rate, *site_options):
    arguments = ["run", "--model", "model.safetensors", "--sites", 2, "--nodes", 3, "--rounds", 1, "--public-data"]
    arguments += ["--data-dir", "run", "--output", "trained.safetensors"]
    arguments += ["--training-config", f'{{"learning_rate": {learning_rate}}}']
    site_command = [sys.executable, "-m", "system.operations.failing_site", *site_options]
    result = run_command(*arguments, "--", *site_command, directory=directory)
    print(f"[exit {result.returncode}]\n{result.text}")
    return result.returncode


def test_run_after_failed_run_applies_new_settings():
    """Regression: after a failed `moefed run`, the next run prints its new `--training-config`, but its sites train
    with the old one.

    In the first run, site 1 fails after site 0 has submitted.
    """
    directory = create_directory()
    save_file(create_constant_tensors(0.0), directory / "model.safetensors")
    assert run_study(directory, 0.5, "--fail") == 1
    exit_status = run_study(directory, 0.125)
    if exit_status in (2, 3):
        return  # A refusal of the new settings is correct too.
    assert exit_status == 0, f"the second run exited with {exit_status}"
    weight = load_file(directory / "trained.safetensors")["experts.0.w"][0]
    assert weight != 0.5, f"the run with learning_rate 0.125 exported the weight {weight}; the old rate is 0.5"


def test_killed_run_leaves_no_torchrun_worker():
    """Regression: after SIGKILL, `moefed run -- torchrun ...` leaves the site's worker processes running.

    torchrun starts each worker in a session of its own.
    """
    directory = create_directory()
    save_file(create_constant_tensors(0.0), directory / "model.safetensors")
    (directory / "train.py").write_text("""
import os, pathlib, signal, moefed
signal.alarm(120)
with moefed.Site(os.environ["MOEFED_SITE_CONFIG"]) as site:
    pathlib.Path(f"{os.getpid()}.pid").touch()
    site.sync(min_version=1)
""")
    launcher = [
        "-m",
        "torch.distributed.run",
        "--nproc-per-node",
        "1",
        "--master-addr",
        "127.0.0.1",
        "--master-port",
        str(allocate_ports(1)[0]),
    ]
    command = [
        BINARY,
        "run",
        "--model",
        "model.safetensors",
        "--nodes",
        "3",
        "--sites",
        "1",
        "--",
        sys.executable,
        *(launcher),
        "train.py",
    ]
    run = subprocess.Popen(
        command,
        cwd=directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=os.environ | {"TMPDIR": str(directory)},
    )
    worker_id = int(wait_until(lambda: list(directory.glob("*.pid")), 90)[0].stem)
    run.kill()
    run.wait()
    time.sleep(10)
    stat_path = Path(f"/proc/{worker_id}/stat")
    is_running = stat_path.exists() and stat_path.read_text().rsplit(")", 1)[1].split()[0] != "Z"
    if is_running:
        os.kill(worker_id, signal.SIGKILL)
    assert not is_running, f"10 s after the SIGKILL, the site's worker is {'still running' if is_running else 'gone'}"


def test_killed_run_leaves_no_worker_that_ignores_sigterm():
    """Regression: after SIGKILL, `moefed run -- torchrun ...` leaves a worker running that ignores SIGTERM.

    torchrun gets SIGKILL before its own 30 s timeout for the worker.
    """
    directory = create_directory()
    save_file(create_constant_tensors(0.0), directory / "model.safetensors")
    (directory / "train.py").write_text("""
import os, pathlib, signal, moefed
signal.alarm(120)
signal.signal(signal.SIGTERM, signal.SIG_IGN)
with moefed.Site(os.environ["MOEFED_SITE_CONFIG"]) as site:
    pathlib.Path(f"{os.getpid()}.pid").touch()
    site.sync(min_version=1)
""")
    launcher = [
        "-m",
        "torch.distributed.run",
        "--nproc-per-node",
        "1",
        "--master-addr",
        "127.0.0.1",
        "--master-port",
        str(allocate_ports(1)[0]),
    ]
    command = [
        BINARY,
        "run",
        "--model",
        "model.safetensors",
        "--nodes",
        "3",
        "--sites",
        "1",
        "--",
        sys.executable,
        *(launcher),
        "train.py",
    ]
    run = subprocess.Popen(
        command,
        cwd=directory,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=os.environ | {"TMPDIR": str(directory)},
    )
    worker_id = int(wait_until(lambda: list(directory.glob("*.pid")), 90)[0].stem)
    run.kill()
    run.wait()
    time.sleep(35)
    stat_path = Path(f"/proc/{worker_id}/stat")
    is_running = stat_path.exists() and stat_path.read_text().rsplit(")", 1)[1].split()[0] != "Z"
    if is_running:
        os.kill(worker_id, signal.SIGKILL)
    assert not is_running, f"35 s after the SIGKILL, the site's worker is {'still running' if is_running else 'gone'}"


TIMEOUT_SECONDS = 45


def test_run_reaches_its_nodes_without_proxy():
    """Regression: with HTTPS_PROXY set, `moefed run` sends the requests for its own local nodes to the proxy.

    A proxy on another machine cannot reach them, and Squid's default configuration refuses loopback destinations. The
    run, like `moefed demo`, prints no cause for 2 minutes and then fails.
    """
    request_lines = []

    class RefusingProxy(socketserver.StreamRequestHandler):
        def handle(self):
            request_lines.append(self.rfile.readline().decode().strip())
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), RefusingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    environment = {"HTTPS_PROXY": f"http://127.0.0.1:{proxy.server_address[1]}"}
    environment |= {}
    directory = create_directory()
    save_file(create_random_tensors(0), directory / "model.safetensors")
    save_file(create_random_tensors(1, [0]), directory / "deltas.safetensors")
    (directory / "tokens.json").write_text('{"0": 100}')
    site_command = '"$0" site submit --config "$MOEFED_SITE_CONFIG" --base-version 0 --deltas deltas.safetensors'
    arguments = ["run", "--model=model.safetensors", "--sites=1", "--rounds=1", "--public-data"]
    arguments += ["--", "sh", "-c", f"{site_command} --tokens tokens.json", BINARY]
    try:
        exit_status = run_command(
            *arguments, directory=directory, environment=environment, timeout=TIMEOUT_SECONDS
        ).returncode
    except subprocess.TimeoutExpired:
        exit_status = None
    assert exit_status == 0 or request_lines, f"the run has exit status {exit_status} without any request to the proxy"
    assert exit_status == 0, f"exit status {exit_status}; the proxy received {sorted(set(request_lines))}"


def test_run_refuses_output_directory_before_training():
    """Regression: `moefed run --output DIR` refuses a directory with another model's files only after the whole study
    has run.
    """
    directory, output_directory = create_directory(), create_directory()
    (model_directory := directory / "model").mkdir()
    save_file(create_random_tensors(0), model_directory / "model.safetensors")
    (model_directory / "config.json").write_text('{"model_type": "ours", "dropout": 0.2}')
    (output_directory / "config.json").write_text('{"model_type": "ours", "dropout": 0.1}')
    (output_directory / "README.md").write_text("Notes on the previous run.")
    save_file(create_random_tensors(1, [0]), directory / "deltas.safetensors")
    (directory / "tokens.json").write_text('{"0": 100}')
    site_command = (
        f'"{BINARY}" site submit --base-version 0 --deltas deltas.safetensors --tokens tokens.json'
        " && touch site-has-run"
    )
    options = "--public-data", "--rounds", 1, "--model", model_directory, "--sites", 1, "--output", output_directory
    result = run_command("run", *options, "--", "sh", "-c", site_command, directory=directory)
    assert result.returncode == 0 or "README.md" in result.text, result.text
    has_site_run = (directory / "site-has-run").exists()
    assert not has_site_run or result.returncode == 0, (
        f"the run exited with {result.returncode} (site has run: {has_site_run}): {result.text.splitlines()[-1]}"
    )
