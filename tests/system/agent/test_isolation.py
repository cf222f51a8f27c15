"""What a package can reach. Its program probes only files and loopback listeners that the test has created."""

import json
import shutil
import socket

import pytest

from system.agent.agents import Agent, publish_package, write_package
from system.harness import BINARY, Cluster, create_directory

FILE_PROBE = """
import json, os, pathlib, socket, sys

def is_possible(operation):
    try:
        operation()
    except OSError:
        return False
    return True

dataset = pathlib.Path(os.environ["MOEFED_DATASET"])
texts = [path.read_text() for path in [*pathlib.Path("/proc").glob("[0-9]*/environ"), pathlib.Path("site.toml")]]
result = {{
    "visible_paths": [path for path in {paths!r} if os.path.exists(path)],
    "writable_paths": [
        str(path) for path in [dataset, pathlib.Path.cwd(), pathlib.Path(sys.prefix)]
        if is_possible((path / "new-file").touch)
    ],
    "is_input_writable": is_possible(lambda: os.write(0, b"record")),
    "is_connected": is_possible(lambda: socket.create_connection(("127.0.0.1", {port}), 5)),
    "visible_secrets": [secret for secret in {secrets!r} if secret in "".join(texts)],
    "state_files": os.listdir("/state"),
    "is_synthetic": json.loads((dataset / "patients.json").read_text())["is_synthetic"],
}}
pathlib.Path("/state/result.json").write_text(json.dumps(result))
if result["is_synthetic"] and {fails_synthetic_run}:
    sys.exit(json.dumps(result))
"""
BROKER_PROBE = """
import json, os, pathlib, socket, struct, tomllib
import msgpack
import moefed

kit = tomllib.loads(pathlib.Path("site.toml").read_text())
address, package_hash = kit["connection"]["addresses"][0], kit["agent"]["broker"]["package_hash"]

def send_request(method, path, body=b"", address=address):
    head = {{"method": method, "uri": f"https://{{address}}{{path}}", "headers": [], "lane": "Control"}}
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(kit["agent"]["broker"]["socket"])
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        for frame in msgpack.packb({{"Request": head | {{"max_connection_count": 1}}}}), body:
            connection.sendall(struct.pack("<I", len(frame)) + frame)
        reader = connection.makefile("rb")
        read_frame = lambda: reader.read(struct.unpack("<I", reader.read(4))[0])
        while "Progress" in (event := msgpack.unpackb(read_frame())):
            pass
        return str(event) if "Failure" in event else f"{{event['Response']['status']}} {{read_frame().decode()}}"

manifest = {{"cluster_id": kit["cluster_id"], "site": "s0", "base_version": 0, "tokens": {{"0": 5}}, "chunks": []}}
manifest |= {{"nonce": 1, "package_hash": package_hash}}
noise = {{"gradient_deviation": 1.0, "delta_deviation": 1.0, "max_epsilon": 1.0, "remaining_steps": 39}}
fit = {{"version": 0, "record_count": 9, "error_share": 0.5, "error_deviation": 1, "routing": [0.25] * 4}}
with moefed.Site("site.toml"):
    result = {{
        "round": send_request("GET", "/v1/round"),
        "listener": send_request("GET", "/v1/round", address="127.0.0.1:{port}"),
        "other_study": send_request("GET", "/v1/studies/other/round"),
        "state_report": send_request("PUT", "/v1/site-state", {{"state": "ready", "package_hash": None}}),
        "witness": send_request("PUT", "/v1/privacy", {{"mode": "public", "charge_count": 0, "max_epsilon": 0}}),
        "noisy": send_request(
            "POST", "/v1/submissions", manifest | {{"privacy": {{"mode": "differential", "noise": noise}}}}
        ),
        "other_package": send_request("POST", "/v1/submissions", manifest | {{"package_hash": "0" * 64}}),
        "chunk": send_request("PUT", f"/v1/submissions/{{'0' * 64}}/chunks/0", b"record"),
        "early_chunk": send_request("PUT", "/v1/early-chunks/1/0", b"record"),
        "metrics": send_request("POST", "/v1/evaluations", {{"version": 0, "record_count": 9, "metrics": {{"a": 1}}}}),
        "fit": send_request("PUT", "/v1/fit", fit | {{"routing_deviation": 0}}),
        "exact": send_request("POST", "/v1/submissions", manifest),
    }}
pathlib.Path("/state/result.json").write_text(json.dumps(result))
"""


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setblocking(False)
        yield server
        with pytest.raises(BlockingIOError):
            server.accept()


def run_probe(agent, program):
    agent.approve_package(publish_package(agent.cluster, write_package(program))).start_process()
    agent.wait_until(lambda: "exited successfully" in agent.log_path.read_text())
    return json.loads((agent.get_study_directory() / "state" / "result.json").read_text())


def test_program_sees_only_its_dataset_and_a_synthetic_run_sees_no_earlier_state(cluster, listener):
    agent = Agent(cluster, 0, environment={"SITE_SECRET": "secret-of-the-agent"})
    (other_dataset := cluster.directory / "images").mkdir()
    agent.kit.write_text(agent.kit.read_text() + f'images = "{other_dataset}"\n')
    paths = [agent.kit, cluster.get_state_directory(0), other_dataset, agent.dataset, cluster.directory / "admin.toml"]
    token = agent.kit.read_text().split('token = "')[1].split('"')[0]
    arguments = {"paths": list(map(str, paths)), "port": listener.getsockname()[1]}
    # A package that has a whole token is not published.
    arguments["secrets"] = [token[-24:], "secret-of-the-agent"]
    expected = {"visible_paths": [], "writable_paths": [], "is_connected": False, "visible_secrets": []}
    expected["is_input_writable"] = False

    result = run_probe(agent, FILE_PROBE.format(**arguments, fails_synthetic_run=False))
    assert result == expected | {"state_files": [], "is_synthetic": False}

    next_package = write_package(FILE_PROBE.format(**arguments, fails_synthetic_run=True))
    agent.approve_package(publish_package(cluster, next_package)).wait_for_state("failed")
    log = cluster.request_json("sites", "--log", "s0")["text"]
    assert json.loads(log.splitlines()[0]) == expected | {"state_files": [], "is_synthetic": True}


@pytest.mark.parametrize("privacy", ["differential", "public"])
def test_broker_forwards_only_the_requests_of_a_round(privacy, listener):
    cluster = Cluster(privacy=privacy)
    agent = Agent(cluster, 0)
    result = run_probe(agent, BROKER_PROBE.format(port=listener.getsockname()[1]))
    assert result.pop("round").startswith("200 ")
    assert "knows no node" in result.pop("listener")
    entries = cluster.request_json("site", "log", "--config", agent.kit)["entries"]
    if privacy == "public":
        # The cluster refuses the manifest for its chunks, after the agent has logged it.
        assert "the manifest lists 0 chunks" in result.pop("exact")
        assert [entry["tokens"] for entry in entries] == [{"0": 5}]
    else:
        assert entries == []
    assert {name: text for name, text in result.items() if "the site's agent refuses" not in text} == {}


def test_dataset_that_contains_the_kit_is_not_mounted(cluster):
    agent = Agent(cluster, 0)
    agent.kit.write_text(agent.kit.read_text().replace(str(agent.dataset), str(agent.kit.parent)))
    agent.approve_package(publish_package(cluster, write_package(""))).start_process().wait_for_state("failed")
    assert f"would expose {agent.kit}" in agent.log_path.read_text()


def test_agent_does_not_start_without_a_working_sandbox(cluster):
    agent, directory = Agent(cluster, 0), create_directory()
    options = {"environment": {"PATH": str(directory)}, "binary": shutil.copy(BINARY, directory)}
    result = cluster.run_command("site", "agent", "--config", agent.kit, **options)
    assert result.returncode == 1 and "install bubblewrap" in result.text

    (directory / "bwrap").write_text("#!/bin/sh\necho 'bwrap: No permissions to create a new namespace' >&2\nexit 1\n")
    (directory / "bwrap").chmod(0o755)
    result = cluster.run_command("site", "agent", "--config", agent.kit, **options)
    assert result.returncode == 1 and "the sandbox cannot start: bwrap: No permissions" in result.text
