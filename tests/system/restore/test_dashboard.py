"""Dashboard."""

import atexit
import subprocess
import time
import tomllib

import httpx

from system.harness import Cluster, allocate_ports, create_directory, wait_until


def test_dashboard_drops_the_metrics_of_the_previous_study():
    """It is offline during the change of study."""

    def send_command(path, **parameters):
        return driver.post(path, json=parameters).raise_for_status().json()["value"]

    def execute_script(script):
        return send_command(f"{session}/execute/sync", script=script, args=[])

    def set_offline(is_offline):
        conditions = {"offline": is_offline, "latency": 0, "throughput": -1}
        send_command(f"{session}/chromium/network_conditions", network_conditions=conditions)

    def run_rounds(losses):
        sites = cluster.open_sites(3)
        for loss in losses:
            version = cluster.run_round(sites, loss)
        for site in sites:
            site.close()
        return version

    def read_banner(version):
        wait_until(lambda: str(version + 1) in execute_script("return document.getElementById('open-round').innerText"))
        time.sleep(4)
        return execute_script("return document.getElementById('diagnosis').innerText")

    cluster = Cluster()
    [port] = allocate_ports(1)
    atexit.register(subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.DEVNULL).terminate)
    driver = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=30, transport=httpx.HTTPTransport(retries=5))
    options = ["--headless", "--no-sandbox", "--no-proxy-server", f"--user-data-dir={create_directory()}"]
    capabilities = {"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}}
    session = "/session/" + send_command("/session", capabilities=capabilities)["sessionId"]
    atexit.register(driver.delete, session)
    send_command(f"{session}/url", url=f"https://127.0.0.1:{cluster.get_node('n0').api_port}/dashboard")
    token = tomllib.loads((cluster.directory / "admin.toml").read_text())["operator_token"]
    execute_script(f"document.getElementById('token').value = '{token}'")
    execute_script("document.getElementById('sign-in').requestSubmit()")
    assert "getting worse" not in read_banner(run_rounds([0.8, 0.7, 0.6, 0.5, 0.4, 0.3]))
    set_offline(True)
    cluster.start_next_study()
    set_offline(False)
    last_version = run_rounds([5.0, 4.0, 3.0, 2.0])
    banner = read_banner(last_version)
    assert "getting worse" not in banner, f"the loss fell at every version, and the banner is {banner!r}"


def test_history_has_the_rounds_of_the_backup_after_a_restore_of_earlier_weights():
    """The restore publishes a pinned version."""

    def send_command(path, **parameters):
        return driver.post(path, json=parameters).raise_for_status().json()["value"]

    def execute_script(script):
        return send_command(f"{session}/execute/sync", script=script, args=[])

    def list_shown_rounds():
        return execute_script(
            "return [...document.querySelectorAll('#history a')].map((link) => Number(link.innerText))"
        )

    cluster = Cluster()
    sites = cluster.open_sites(3)
    for _ in range(3):
        cluster.run_round(sites)
    cluster.run_command("model", "pin", "--version", 1, check=True)
    cluster.run_command("backup", "create", "backup", check=True)
    cluster.wipe_nodes()
    cluster.run_command("backup", "restore", "backup", "--weights-version", 1, check=True)
    cluster.request_json("backup", "confirm")
    cluster.run_command("round", "show", 3, check=True)
    [port] = allocate_ports(1)
    atexit.register(subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.DEVNULL).terminate)
    driver = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=30, transport=httpx.HTTPTransport(retries=5))
    options = ["--headless", "--no-sandbox", "--no-proxy-server", f"--user-data-dir={create_directory()}"]
    capabilities = {"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}}
    session = "/session/" + send_command("/session", capabilities=capabilities)["sessionId"]
    atexit.register(driver.delete, session)
    send_command(f"{session}/url", url=f"https://127.0.0.1:{cluster.get_node('n0').api_port}/dashboard")
    token = tomllib.loads((cluster.directory / "admin.toml").read_text())["operator_token"]
    execute_script(f"document.getElementById('token').value = '{token}'")
    execute_script("document.getElementById('sign-in').requestSubmit()")
    wait_until(list_shown_rounds)
    execute_script("document.querySelector('#history-pages a').click()")
    wait_until(lambda: 1 in list_shown_rounds())
    rounds = list_shown_rounds()
    assert rounds == [3, 2, 1], f"the page before the restore lists rounds {rounds}"
