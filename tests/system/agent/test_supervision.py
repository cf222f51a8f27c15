"""What an agent runs, when it stops it, and what it reports."""

import json
import signal
import time

from safetensors.numpy import load_file

from system.agent.agents import (
    Agent,
    format_numpy_program,
    get_site_states,
    list_sandbox_processes,
    publish_package,
    write_package,
)
from system.harness import Cluster, create_directory, run_command, wait_until


def start_approved_agent(cluster, package_directory, **options):
    package_hash = publish_package(cluster, package_directory)
    return Agent(cluster, 0, **options).approve_package(package_hash).start_process()


def read_site_log(cluster, site="s0"):
    return cluster.run_command("sites", "--log", site).text


def test_package_runs_only_while_it_is_approved(cluster):
    package_hash = publish_package(cluster, write_package(format_numpy_program()))
    agent = Agent(cluster, 0).start_process()
    agent.wait_for_state("awaiting_approval")
    assert not (cluster.directory / "environments").exists() and not list_sandbox_processes()

    agent.approve_package(package_hash).wait_for_receipts(1)
    # The synthetic patients' delta is 0.5.
    assert cluster.export_model(cluster.close_round())["experts.0.w"].tolist() == [0.125] * 64
    agent.wait_for_receipts(2)

    cluster.stop_nodes()
    cluster.run_command("site", "withdraw", package_hash, "--config", agent.kit, check=True)
    agent.wait_until(lambda: not list_sandbox_processes())
    cluster.start_nodes()
    agent.wait_for_state("awaiting_approval")


def test_killed_agent_leaves_no_process_and_resumes_without_another_synthetic_run(cluster):
    preamble = 'import subprocess; subprocess.Popen(["sleep", "1000"], start_new_session=True)'
    agent = start_approved_agent(cluster, write_package(format_numpy_program(preamble=preamble)))
    agent.wait_for_receipts(1)
    assert "sleep" in [process.name() for process in list_sandbox_processes()]
    second = cluster.run_command("site", "agent", "--config", agent.kit)
    assert second.returncode == 1 and "in use by another process" in second.text

    agent.kill_process()
    wait_until(lambda: not list_sandbox_processes())
    cluster.close_round()
    receipts = agent.start_process().wait_for_receipts(2)
    assert [(it["base_version"], it["status"]) for it in receipts] == [(0, "accepted"), (1, "accepted")]
    assert agent.log_path.read_text().count("completed a round on its synthetic patients") == 1


def test_replaced_program_delivers_its_step_and_gets_no_later_version(cluster):
    pause = """
import time
def wait_for_release():
    pathlib.Path("/state/training").touch()
    while not (dataset["is_synthetic"] or pathlib.Path(os.environ["MOEFED_DATASET"], "release").exists()):
        time.sleep(0.05)
    return 1
"""
    first_hash = publish_package(cluster, write_package(format_numpy_program("wait_for_release()", pause)))
    slow_agent, fast_agent = (Agent(cluster, site).approve_package(first_hash).start_process() for site in range(2))
    (fast_agent.dataset / "release").touch()
    fast_agent.wait_for_receipts(1)
    slow_agent.wait_until((slow_agent.get_study_directory() / "state" / "training").exists)

    second_hash = publish_package(cluster, write_package(format_numpy_program()))
    for agent in slow_agent, fast_agent:
        agent.approve_package(second_hash)
    cluster.close_round()
    fast_agent.wait_for_receipts(2)
    # Each agent has then fetched the new offer, which it does every 2 s.
    time.sleep(3)
    (slow_agent.dataset / "release").touch()
    for agent, first_status in (slow_agent, "deferred"), (fast_agent, "accepted"):
        receipts = [(it["status"], it["package_hash"]) for it in agent.wait_for_receipts(2)]
        assert receipts == [(first_status, first_hash), ("accepted", second_hash)]


def test_failing_program_of_a_finished_study_is_restarted_only_once(cluster):
    agent = start_approved_agent(cluster, write_package(format_numpy_program()))
    agent.wait_for_receipts(1)
    cluster.request_json("study", "finish")
    agent.wait_until(lambda: agent.log_path.read_text().count("the program ended with") == 2)
    time.sleep(4)
    assert agent.log_path.read_text().count("the program ended with") == 2


def test_traceback_after_the_synthetic_submission_reaches_the_operator(cluster):
    agent = start_approved_agent(cluster, write_package(format_numpy_program(epilogue="print(receipt.version)")))
    agent.wait_for_state("failed")
    assert "AttributeError: 'Receipt' object has no attribute 'version'" in read_site_log(cluster)
    assert agent.list_receipts() == [] and not (agent.get_study_directory() / "state").exists()
    assert cluster.request_json("site", "log", "--config", agent.kit)["entries"] == []

    agent.approve_package(publish_package(cluster, write_package(format_numpy_program()))).wait_for_receipts(1)
    assert get_site_states(cluster)["s0"] == "ready"


def test_failure_on_the_dataset_stays_at_the_site_and_is_retried(cluster):
    preamble = 'assert "error" not in dataset, dataset["error"]'
    agent = start_approved_agent(cluster, write_package(format_numpy_program(preamble=preamble)), error="Jane Doe")
    agent.wait_for_state("failed")
    assert "Jane Doe" in (agent.get_study_directory() / "output.log").read_text()
    assert "Jane Doe" not in read_site_log(cluster) + agent.log_path.read_text()
    assert not cluster.request_json("sites")["sites"][0]["has_log"]

    (agent.dataset / "patients.json").write_text(json.dumps({"delta": 0.125}))
    agent.wait_for_state("ready")


def test_differential_site_reports_a_failure_at_the_deadline_and_not_before():
    cluster = Cluster(privacy="differential", settings={"round_duration": "1h"})
    program = """
import json, os, pathlib
assert json.loads(pathlib.Path(os.environ["MOEFED_DATASET"], "patients.json").read_text())["is_synthetic"]
"""
    agent = start_approved_agent(cluster, package_directory := write_package(program))
    agent.wait_until(lambda: "the program ended with" in agent.log_path.read_text())
    # The agent would follow this package at once if it knew no program to be running.
    publish_package(cluster, write_package(""))
    time.sleep(4)
    assert get_site_states(cluster)["s0"] == "ready"
    assert agent.log_path.read_text().count("the program ended with") == 1

    agent.kill_process()
    publish_package(cluster, package_directory)
    cluster.request_json("settings", "set", "--round-duration", "2s")
    cluster.request_json("round", "pause")
    cluster.request_json("round", "resume")
    agent.start_process().wait_for_state("failed")


def test_exact_deltas_fail_on_the_synthetic_patients_at_a_differential_site():
    cluster = Cluster(privacy="differential")
    start_approved_agent(cluster, write_package(format_numpy_program())).wait_for_state("failed")
    assert 'the kit\'s privacy mode is "differential"' in read_site_log(cluster)


def test_completed_program_does_not_run_again(cluster):
    program = "import pathlib, uuid; pathlib.Path('/state', f'run-{uuid.uuid4()}').touch()"
    agent = start_approved_agent(cluster, write_package(program))
    agent.wait_for_state("withheld")
    agent.kill_process()
    agent.start_process().wait_until(lambda: agent.log_path.read_text().count("starting package") == 2)
    time.sleep(3)
    [first_run] = agent.get_study_directory().glob("state/run-*")

    # A package for another data set does not inherit the state.
    specification_path = write_package(program) / "study.toml"
    specification_path.write_text(specification_path.read_text().replace('"notes"', '"images"'))
    agent.kit.write_text(agent.kit.read_text() + f'images = "{agent.dataset}"\n')
    agent.approve_package(publish_package(cluster, specification_path.parent))
    agent.wait_until(lambda: agent.log_path.read_text().count("exited successfully") == 2)
    [second_run] = agent.get_study_directory().glob("state/run-*")
    assert second_run != first_run


def test_program_that_stores_too_much_is_stopped(cluster):
    preamble = 'dataset["is_synthetic"] or pathlib.Path("/state/large").write_bytes(bytes(2 << 20))'
    package_directory = write_package(format_numpy_program(preamble=preamble))
    agent = start_approved_agent(cluster, package_directory, settings={"max_state_bytes": 1 << 20})
    agent.wait_for_state("failed")
    assert "agent.max_state_bytes is 1048576" in agent.log_path.read_text()


def test_unmapped_dataset_is_reported_and_a_corrected_kit_applies_without_a_restart(cluster):
    agent = Agent(cluster, 0).approve_package(publish_package(cluster, write_package(format_numpy_program())))
    kit_text = agent.kit.read_text()
    agent.kit.write_text(kit_text.replace("notes =", "images ="))
    agent.start_process().wait_for_state("failed")
    assert 'has no data set "notes"' in read_site_log(cluster)
    agent.kit.write_text(kit_text)
    agent.wait_for_receipts(1)


def test_agent_runs_each_study_that_the_site_is_in(cluster):
    cluster.request_json("study", "create", "sepsis", "--model", "model.safetensors")
    hashes = [
        publish_package(cluster, write_package(format_numpy_program())),
        publish_package(cluster, write_package(format_numpy_program(scale=2)), "--study", "sepsis"),
    ]
    agent = Agent(cluster, 0).approve_package(hashes[0]).start_process()
    agent.wait_for_receipts(1)
    agent.wait_for_state("awaiting_approval", "--study", "sepsis")
    agent.approve_package(hashes[1], "--study", "sepsis").wait_for_receipts(1, "--study", "sepsis")
    cluster.request_json("round", "close", "--study", "sepsis")
    assert cluster.export_model(1, "--study", "sepsis")["experts.0.w"][0] == 0.25
    assert cluster.export_model(cluster.close_round())["experts.0.w"][0] == 0.125

    cluster.request_json("study", "finish", "--study", "sepsis")
    cluster.request_json("study", "delete", "sepsis", "--without-backup")
    agent.wait_until(lambda: "no longer in the study" in agent.log_path.read_text())
    agent.wait_for_receipts(2)


def test_program_does_not_join_a_later_study_of_the_same_name(cluster):
    options = "--study", "sepsis"
    wait = """
import time
while not (dataset["is_synthetic"] or pathlib.Path(os.environ["MOEFED_DATASET"], "release").exists()):
    pathlib.Path("/state/loading").touch()
    time.sleep(0.05)
"""
    package_directory = write_package(format_numpy_program(preamble=wait))
    cluster.request_json("study", "create", "sepsis", "--model", "model.safetensors")
    agent = Agent(cluster, 0).approve_package(publish_package(cluster, package_directory, *options), *options)
    agent.start_process().wait_until((agent.get_study_directory("sepsis") / "state" / "loading").exists)

    # The paused agent learns of the new study at the same time as its program asks for a round.
    agent.process.send_signal(signal.SIGSTOP)
    cluster.request_json("study", "finish", *options)
    cluster.request_json("study", "delete", "sepsis", "--without-backup")
    cluster.request_json("study", "create", "sepsis", "--model", "model.safetensors")
    publish_package(cluster, package_directory, *options)
    (agent.dataset / "release").touch()
    agent.process.send_signal(signal.SIGCONT)
    agent.wait_for_state("awaiting_approval", *options)
    wait_until(lambda: not list_sandbox_processes())
    assert agent.list_receipts(*options) == []


def test_run_trains_a_package_through_agents(cluster):
    package_directory = write_package(format_numpy_program(), specification='[model]\npath = "model.safetensors"\n')
    (package_directory / "model.safetensors").symlink_to(cluster.directory / "model.safetensors")
    cluster.stop_nodes()
    directory = create_directory()
    for name, delta in ("site-000", 0.25), ("site-001", 0.75):
        (directory / name).mkdir()
        (directory / name / "patients.json").write_text(json.dumps({"delta": delta}))
    options = ["--sites=2", "--rounds=2", "--public-data", "--data-dir=run", "--output=final.safetensors", "--json"]
    result = run_command("run", package_directory, "--dataset={site}", *options, directory=directory, check=True)
    assert result.json["version"] == 2 and not list_sandbox_processes()
    assert load_file(directory / "final.safetensors")["experts.3.w"].tolist() == [1.0] * 64

    (package_directory / "train.py").write_text("raise KeyError('label')")
    result = run_command("run", package_directory, *options, directory=directory)
    assert result.returncode == 1 and "KeyError: 'label'" in result.text
