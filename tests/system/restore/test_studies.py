"""Studies."""

import json
import shutil
import signal
import subprocess
import threading
import time
from functools import partial

import numpy as np
from safetensors.numpy import load_file, save_file

import moefed
from system.harness import (
    ApiCluster,
    Cluster,
    ForwardProxy,
    create_constant_tensors,
    create_random_tensors,
    start_nginx,
)


def test_backup_before_the_last_publication_restores_a_finished_study():
    """The backup follows `study finish`. Round 2 waits for chunks that only two stopped nodes hold."""
    # Nodes 6 to 8 are the replicas of every third stripe, and do not vote.
    cluster = Cluster(node_count=9)
    cluster.wait_until_ready()
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.close_round()
    cluster.wait_until_ready()
    time.sleep(2)
    cluster.stop_nodes("n8")
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.stop_nodes("n6", "n7")
    cluster.get_node("n8").start_process()
    time.sleep(3)
    cluster.run_command("study", "finish", "--timeout", "8s")
    status = cluster.get_status()
    assert status["is_paused"] and status["closing_round"] == 2, status
    cluster.run_command("backup", "create", "backup", check=True)

    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup")
    cluster.request_json("backup", "confirm")
    assert "finish the study" in cluster.run_command("actions").text
    result = cluster.sync_and_submit(1)
    final_version = cluster.get_status().get("final_version")
    assert final_version is not None, (
        f"final_version is {final_version}, and `site submit` exits with {result.returncode}"
    )


def test_site_within_a_round_gets_a_verdict_after_the_next_study_starts():
    """The site has synced before `study finish`."""
    cluster = Cluster()
    (site,) = cluster.open_sites(1)
    cluster.run_round([site])
    version = site.sync().version
    cluster.start_next_study()
    try:
        result = site.submit(version, create_constant_tensors(0.25), tokens=dict.fromkeys(range(4), 100))
    except moefed.MoefedError as error:
        result = error
    assert not isinstance(result, moefed.InvalidInputError), repr(result)


def test_export_of_the_next_study_has_no_file_of_the_previous_model():
    """The previous model had a configuration and a tokenizer."""
    cluster = Cluster()
    run_command = partial(cluster.run_command, check=True)
    model_directory, output_directory = cluster.directory / "pretrained", cluster.directory / "trained"
    model_directory.mkdir()
    save_file(create_constant_tensors(1.0, size=128), model_directory / "model.safetensors")
    (model_directory / "config.json").write_text(json.dumps({"model_type": "first", "hidden_size": 128}))
    (model_directory / "tokenizer.json").write_text("{}")
    cluster.wipe_nodes()
    run_command("cluster", "init", "--model", model_directory)
    run_command("model", "export", "--output", output_directory)
    cluster.start_next_study()
    result = cluster.run_command("model", "export", "--output", output_directory)
    names = sorted(path.name for path in output_directory.iterdir())
    assert result.returncode != 0 or "config.json" not in names, (
        f"the export exits with {result.returncode}, and the directory has {names}"
    )


def test_no_metric_is_accepted_after_the_final_backup():
    """That backup is the only copy of the study's metrics."""
    cluster = ApiCluster(site_count=3, expert_count=2, expert_bytes=4096)
    site = moefed.Site(cluster.get_kit("s1"), timeout_seconds=20)
    version = cluster.publish_round([0, 1])

    def report_metric(name):
        return site.report_metrics({name: 0.25}, version=version, record_count=100)

    cluster.request_json("study", "finish")
    assert report_metric("loss") == moefed.Status.ACCEPTED
    cluster.request_json("backup", "create", "backups/final")
    assert report_metric("late_loss") == moefed.Status.REFUSED


def test_site_with_slow_connections_joins_the_next_study():
    """Its connections take over 3 s to open."""
    cluster, proxy = (
        Cluster(create_random_tensors(0, scale=0.02), site_count=2),
        ForwardProxy(connect_delay_seconds=3.5),
    )
    options = {"environment": proxy.environment}
    cluster.sync_site(0, check=True, **options)
    cluster.submit_files(0, 0, create_random_tensors(1, [0]), {0: 100}, check=True, **options)
    cluster.run_command("study", "finish", check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    save_file(create_random_tensors(2, shape=(32, 32)), cluster.directory / "next.safetensors")
    cluster.run_command("study", "start", "--after", "backup", "--model", "next.safetensors", check=True)
    results = [cluster.sync_site(0, **options) for _ in range(4)]
    print([result.returncode for result in results], results[-1].stdout.strip())
    assert not results[-1].returncode, "expected the fourth `site sync` at the latest to write version 1000000"


def test_site_ignores_the_layout_of_a_node_of_the_previous_study():
    """That node answers without a quorum."""
    SITE_COUNT, expected = 24, create_random_tensors(1, shape=(128, 32))
    cluster = Cluster(create_random_tensors(0, shape=(32, 128)), site_count=SITE_COUNT, node_count=4)
    port, _ = start_nginx(cluster)
    time.sleep(2)
    cluster.get_node("n3").process.send_signal(signal.SIGSTOP)
    cluster.run_command("cluster", "remove-node", "n3", check=True)
    cluster.run_command("study", "finish", check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.stop_nodes("n0", "n1", "n2")
    description = (cluster.directory / "cluster.toml").read_text()
    (cluster.directory / "cluster.toml").write_text(description.split('[[nodes]]\nname = "n3"')[0])
    cluster.run_command("cluster", "provision", "--description", "cluster.toml", check=True)
    for name in ("n0", "n1", "n2"):
        shutil.rmtree(cluster.directory / "data" / name / "data")
        cluster.start_nodes(name)
    save_file(expected, cluster.directory / "next.safetensors")
    first_version = cluster.request_json("study", "start", "--after", "backup", "--model", "next.safetensors")[
        "version"
    ]
    cluster.get_node("n3").process.send_signal(signal.SIGCONT)
    time.sleep(8)
    for index in range(SITE_COUNT):
        cluster.set_kit_address(index, port)
    threads = [threading.Thread(target=cluster.sync_site, args=[index]) for index in range(SITE_COUNT)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    cluster.stop_nodes("n3")
    outcomes = []
    for index in range(SITE_COUNT):
        result = cluster.sync_site(index)
        outcomes.append(
            (
                result.returncode,
                result.json.get("version"),
                load_file(cluster.directory / f"s{index}.safetensors")["experts.0.w"].shape,
            )
        )
    wrong_outcomes = [outcome for outcome in outcomes if outcome != (0, first_version, (128, 32))]
    assert not wrong_outcomes, (
        f"with n3 stopped, {len(wrong_outcomes)} of {SITE_COUNT} sites have (exit status, version, shape)"
        f" {set(wrong_outcomes)}"
    )


def test_site_fetches_the_layout_again_after_a_second_init():
    """The new cluster has another model."""
    model = create_random_tensors(0, shape=(32, 128))
    cluster = Cluster(model, site_count=2)
    cluster.sync_site(0, check=True)
    cluster.wipe_nodes()
    expected = {name: tensor if name == "gate.weight" else tensor.T.copy() for name, tensor in model.items()}
    save_file(expected, cluster.directory / "corrected.safetensors")
    cluster.run_command("cluster", "init", "--model", "corrected.safetensors", check=True)
    cluster.sync_site(0, check=True)
    actual = load_file(cluster.directory / "s0.safetensors")["experts.0.w"]
    assert np.array_equal(actual, expected["experts.0.w"]), (
        f"`site sync` exited with 0 and wrote experts.0.w with shape {actual.shape}, expected"
        f" {expected['experts.0.w'].shape}"
    )


def test_submission_of_a_restored_round_is_listed_as_counted():
    """An earlier restore had discarded that round."""
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    cluster.run_command("backup", "create", "older", check=True)
    cluster.sync_site(0, check=True)
    arguments = cluster.build_submit_arguments(0, 0, create_random_tensors(1, [0]), {0: 100})
    expected = cluster.run_command(*arguments, check=True).json
    cluster.close_round()
    cluster.run_command("backup", "create", "newer", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "older", check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command(*arguments)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "newer", check=True)
    cluster.request_json("backup", "confirm")
    cluster.sync_site(0, check=True)
    actual = cluster.run_command(*arguments).json
    recorded = cluster.request_json("site", "receipts", "--all", "--config", cluster.get_kit(0))["receipts"][0]
    assert actual == expected, (
        f"`site submit` says {actual['status']} ({actual['reason']}), and the cluster has it as {recorded['status']}"
    )


def test_second_init_keeps_a_revocation():
    """The directory has recorded it."""
    cluster = ApiCluster(expert_count=2, expert_bytes=4096)
    cluster.request_json("account", "revoke", "s1")
    cluster.request_json("account", "suspend", "s2")
    assert [cluster.request_with_retry("GET", "/v1/round", site)[0] for site in ("s1", "s2")] == [401, 403]
    cluster.wipe_nodes()
    command = ("cluster", "init")
    result = subprocess.run(
        [cluster.binary, *command, "--model", "model.safetensors"], cwd=cluster.directory, timeout=60
    )
    if result.returncode:
        return
    exit_statuses = {
        site: (cluster.sync_with_cli(site)[0], cluster.submit_with_cli(site, cluster.get_version())[0])
        for site in ("s1", "s2")
    }
    assert not any(0 in pair for pair in exit_statuses.values()), (
        f"exit statuses of `site sync` and `site submit` for the revoked s1 and the suspended s2: {exit_statuses}"
    )


def test_second_init_is_repeated_without_effect():
    """The second call finds the cluster that the first created."""
    cluster = Cluster()
    cluster.wipe_nodes()
    cluster.run_command("cluster", "init", "--model", "model.safetensors", check=True)
    result = cluster.run_command("cluster", "init", "--model", "model.safetensors")
    assert result.returncode == 0, f"the repeated `cluster init` exits with {result.returncode}, expected 0"


def test_site_lists_no_receipt_of_another_cluster():
    """The kit names the state directory of another cluster's site."""
    pilot, cluster = (
        Cluster(create_random_tensors(0, scale=0.02), site_count=2),
        Cluster(create_random_tensors(0, scale=0.02), site_count=2),
    )
    pilot.submit_files(0, 0, create_random_tensors(1, [0]), {0: 100}, check=True)
    for name in ("s0.toml", "ca.pem"):
        shutil.copy(cluster.directory / "sites" / name, pilot.directory / "sites" / name)
    receipts = pilot.run_command("site", "receipts", "--json", "--config", pilot.get_kit(0)).json.get("receipts")
    check_status, sync_status = (
        pilot.run_command("site", "check", "--config", pilot.get_kit(0)).returncode,
        pilot.sync_site(0).returncode,
    )
    assert not receipts and (not sync_status or check_status), (
        f"the cluster has no submission; receipts: {[receipt['status'] for receipt in receipts or []]};"
        " check exits with"
        f" {check_status}, sync with {sync_status}"
    )
