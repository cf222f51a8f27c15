"""The patients' budgets, which the agent holds for a package's private loop."""

import time

import pytest

from system.agent.agents import (
    PRIVATE_LOOP,
    Agent,
    create_private_model,
    list_sandbox_processes,
    publish_package,
    write_package,
)
from system.harness import Cluster

PROGRAM = 'import private_loop\nif __name__ == "__main__":\n    private_loop.train()\n'
# On the data set, the first run stops between the step's charge and its upload.
PAUSE_BEFORE_UPLOAD = """
import json, os, pathlib, time
from moefed.torch.loop.private.charges import RoundCharges

release_charges, marker = RoundCharges.release_charges, pathlib.Path("/state/charged")

def release_and_pause(charges):
    release_charges(charges)
    if charges.submission is not None:
        marker.touch()
        time.sleep(1000)

dataset = json.loads(pathlib.Path(os.environ["MOEFED_DATASET"], "patients.json").read_text())
if not dataset["is_synthetic"] and not marker.exists():
    RoundCharges.release_charges = release_and_pause
"""
HOLDING_PROGRAM = """
import json, os, pathlib, time
import moefed

dataset = pathlib.Path(os.environ["MOEFED_DATASET"])
if not json.loads((dataset / "patients.json").read_text())["is_synthetic"]:
    with moefed.Site("site.toml") as site:
        site.sync()
        site._native_site.hold_charges()
        pathlib.Path("/state/holding").touch()
        while not (dataset / "release").exists():
            site.get_round()
            time.sleep(0.1)
        site._native_site.release_charges()
        time.sleep(1000)
"""


def create_cluster():
    return Cluster(create_private_model(), privacy="differential", settings={"round_duration": "4s"})


def publish_private_package(cluster, preamble=""):
    return publish_package(cluster, write_package(preamble + PROGRAM, {"private_loop.py": PRIVATE_LOOP}))


def read_privacy_log(agent):
    return agent.cluster.request_json("site", "log", "--config", agent.kit)


def test_charged_step_is_delivered_once_after_a_kill_and_a_change_of_package():
    cluster = create_cluster()
    first_hash = publish_private_package(cluster, PAUSE_BEFORE_UPLOAD)
    agent = Agent(cluster, 0).approve_package(first_hash).start_process()
    agent.wait_until((agent.get_study_directory() / "state" / "charged").exists)
    agent.kill_process()
    [step] = read_privacy_log(agent)["entries"]
    assert agent.list_receipts() == []

    second_hash = publish_private_package(cluster)
    first, second = agent.approve_package(second_hash).start_process().wait_for_receipts(2)[:2]
    assert (first["submission_id"], first["max_epsilon"]) == (step["submission_id"], step["max_epsilon"])
    assert [(it["base_version"], it["package_hash"]) for it in (first, second)] == [(0, first_hash), (1, second_hash)]
    log = read_privacy_log(agent)
    assert [entry["base_version"] for entry in log["entries"][:2]] == [0, 1] and log["receipts"][0] == first


def test_approval_limits_the_epsilon_of_a_study_that_asks_for_the_whole_budget():
    cluster = create_cluster()
    # Each statistic asks for a quarter of the budget.
    program = """
import moefed

with moefed.Site("site.toml") as site:
    for index in range(6):
        statistics = {f"patients-{index}": moefed.Count()}
        site.report_statistics(dict.fromkeys(range(200)), statistics, budget_share=0.25, release_seconds=0.01)
"""
    agent = Agent(cluster, 0).approve_package(publish_package(cluster, write_package(program)), "--max-epsilon", 1.5)
    agent.start_process().wait_until(lambda: "exited successfully" in agent.log_path.read_text())
    assert 1 < read_privacy_log(agent)["max_epsilon"] <= 1.5
    assert "patients-0" in cluster.run_command("statistics", check=True).stdout


@pytest.mark.parametrize("change", ["signature", "package"])
def test_operator_cannot_stop_a_program_that_holds_charges(change):
    cluster = Cluster(privacy="differential", settings={"round_duration": "1s"})
    agent, package_directory = Agent(cluster, 0), write_package(HOLDING_PROGRAM)
    public_key = cluster.request_json("package", "create-key", "reviewer.key")["public_key"]
    agent.kit.write_text(agent.kit.read_text() + f'[[reviewers]]\nname = "board"\npublic_key = "{public_key}"\n')
    study_id = cluster.request_json("package", "show")["study"]
    options = ["--key=reviewer.key", "--cluster-id", cluster.cluster_id, "--study-id", study_id]
    cluster.request_json("package", "sign", package_directory, *options, "--output=signature")
    publish_package(cluster, package_directory, "--signature=signature")
    agent.start_process().wait_until((agent.get_study_directory() / "state" / "holding").exists)

    process_ids = {process.pid for process in list_sandbox_processes()}
    if change == "signature":
        cluster.request_json("package", "sign", package_directory, *options, "--output=lower", "--max-epsilon=2")
        publish_package(cluster, package_directory, "--signature=lower")
    else:
        publish_package(cluster, write_package(""))
    time.sleep(5)
    assert {process.pid for process in list_sandbox_processes()} == process_ids
    (agent.dataset / "release").touch()
    agent.wait_until(lambda: process_ids.isdisjoint(process.pid for process in list_sandbox_processes()))
