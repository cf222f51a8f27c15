"""Long transfers on slow links."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from system.harness import ApiCluster, Cluster, allocate_ports, create_random_tensors, measure_wait


@pytest.mark.parametrize("is_upload", [False, True], ids=["download", "upload"])
def test_site_learns_replacement_nodes_during_transfer(is_upload):
    """Regression: a site learns no new node during a download or an upload, although it is connected throughout.

    Three nodes are added during a slow `site sync`, or a slow `site submit`. The three old ones are
    then removed as docs/operator-guide.md describes.
    """

    def is_removed(node):
        status = cluster.get_status()
        return status.get("ledger_leader") and all(it["name"] != node.name for it in status["nodes"])

    cluster = ApiCluster(expert_count=64, expert_bytes=1 << 16)
    old_nodes, arguments = list(cluster.nodes), ["sync", "--output=synced.safetensors", "--downlink-mbps=0.5"]
    if is_upload:
        cluster.write_tensors(cluster.directory / "deltas.safetensors", cluster.initial_weights)
        (cluster.directory / "tokens.json").write_text(json.dumps(dict.fromkeys(range(64), 100)))
        arguments = ["submit", "--base-version=0", "--deltas=deltas.safetensors", "--tokens=tokens.json"]
        arguments += ["--encoding=raw", "--uplink-mbps=0.5"]
    with ThreadPoolExecutor(1) as executor:
        command = executor.submit(
            cluster.run_json_command, "site", *arguments, "--config=sites/s0.toml", "--timeout=15s", timeout=110
        )
        time.sleep(5)
        for _ in old_nodes:
            (new_node := cluster.create_node()).start_process()
            cluster.request_json("cluster", "add-node", new_node.name)
        time.sleep(10)
        for node in old_nodes:
            cluster.request_json("cluster", "remove-node", node.name)
            assert measure_wait(lambda node=node: is_removed(node), 40), f"{node.name} is still listed"
            node.kill_process()
            time.sleep(2)
        assert not command.done(), f"the command ended before the last removal: {command.result()}"
        exit_status, output = command.result()
    assert exit_status is not None, output
    assert exit_status == 0, f"site {arguments[0]} has exit status {exit_status}: {output}"


def test_slow_download_of_full_stripes_ends():
    """Regression: `site sync --downlink-mbps 0.5` of full-size stripes keeps abandoning its transfers on a healthy
    cluster.

    The download needs about 112 s.
    """
    rate, limit_seconds = 0.5, 160
    cluster = Cluster(create_random_tensors(0, [0], expert_count=1, shape=(2048, 1024)), node_count=5, site_count=2)
    start_time = time.monotonic()
    process = cluster.start_command(
        "site",
        "sync",
        "--config",
        cluster.get_kit(0),
        "--output",
        "synced.safetensors",
        "--downlink-mbps",
        rate,
        environment={"MOEFED_LOG": "moefed_client=debug"},
    )
    try:
        log = process.communicate(timeout=limit_seconds)[1]
    except subprocess.TimeoutExpired:
        process.kill()
        log = process.communicate()[1]
    cached_megabytes = sum(path.stat().st_size for path in cluster.get_state_directory(0).glob("cache-1/*")) / 1e6
    assert not process.returncode, (
        f"exit status {process.returncode} after {time.monotonic() - start_time:.0f} s, with {cached_megabytes:.1f} of"
        f" 8.4 MB cached; {log.count('error reading a body')} closed responses, {log.count('keep-alive timed out')}"
        f" keep-alive timeouts, {log.count('is down')} times a node 'is down'"
    )


def build_expert(seed):
    return create_random_tensors(seed, [0], expert_count=1, shape=(2048, 1024))


def test_timeout_ends_no_transfer_that_progresses():
    """Regression: `--timeout` ends a transfer whose link is busy with its bytes the whole time.

    One expert of 8 MB moves at 1 Mbit/s (about 56 s) with `--timeout 8s`.
    """
    cluster = Cluster(build_expert(0), site_count=2)
    options = ["--uplink-mbps", 1, "--downlink-mbps", 1, "--timeout", "8s"]
    processes = [
        cluster.start_command(*cluster.build_submit_arguments(0, 0, build_expert(1), {0: 100}), *options),
        cluster.start_command(
            "site", "sync", "--json", "--config", cluster.get_kit(1), "--output", "synced.safetensors", *options
        ),
    ]
    for process in processes:
        print(process.communicate(timeout=160)[0].strip()[-150:])
    assert not any(process.returncode for process in processes), (
        f"submit and sync exited with {[process.returncode for process in processes]}"
    )


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def test_slow_upload_behind_proxy_ends():
    """Regression: behind an HTTP proxy on a 0.6 Mbit/s uplink, an upload of full-size stripes restarts every 30 s and
    does not end.

    The test runs tinyproxy and a shaped uplink (tc htb). The upload needs about 100 s.
    """
    UPLINK_KBPS, LIMIT_SECONDS = 600, 150

    run_shell("ip link set lo up mtu 1500 gso_max_size 1500")
    cluster, (proxy_port,) = Cluster(build_expert(0), site_count=2), allocate_ports(1)
    cluster.sync_site(0, check=True)
    (cluster.directory / "tinyproxy.conf").write_text(
        f"Port {proxy_port}\nListen 127.0.0.1\nTimeout 600\nMaxClients 100\nLogLevel Critical\n"
    )
    subprocess.Popen(["tinyproxy", "-d", "-c", cluster.directory / "tinyproxy.conf"], stdout=subprocess.DEVNULL)
    run_shell(
        "tc qdisc add dev lo root handle 1: htb default 2 && tc class add dev lo parent 1: classid 1:1 htb rate"
        f" {UPLINK_KBPS}kbit && tc qdisc add dev lo parent 1:1 pfifo limit 50"
    )
    for node in cluster.nodes:
        run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.api_port} 0xffff flowid 1:1")
    environment = {"MOEFED_LOG": "moefed_client=debug", "HTTPS_PROXY": f"http://127.0.0.1:{proxy_port}"}
    start_time, process = (
        time.monotonic(),
        cluster.start_command(
            *cluster.build_submit_arguments(0, 0, build_expert(1), {0: 100}), environment=environment
        ),
    )
    try:
        log = process.communicate(timeout=LIMIT_SECONDS)[1]
    except subprocess.TimeoutExpired:
        process.kill()
        log = process.communicate()[1]
    sent_megabytes = int(re.search(r"Sent (\d+)", run_shell("tc -s class show dev lo"))[1]) / 1e6
    assert not process.returncode, (
        f"exit status {process.returncode} after {time.monotonic() - start_time:.0f} s; the uplink carried "
        f"{sent_megabytes:.1f} MB for 7.0 MB of chunks; {log.count('keep-alive timed out')} keep-alive timeouts"
    )
