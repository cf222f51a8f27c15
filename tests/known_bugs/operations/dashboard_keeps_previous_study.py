"""A dashboard that is offline during a change of study compares the new study's metrics with the previous study's.

Both studies' losses fall at every version. With --control the page is reloaded. Needs chromium and chromedriver.
"""

import atexit
import subprocess
import time
import tomllib

import httpx
from harness import IS_CONTROL, Cluster, create_directory, find_free_ports, report_result, start_next_study, wait_until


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
[port] = find_free_ports(1)
atexit.register(subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.DEVNULL).terminate)
driver = httpx.Client(base_url=f"http://127.0.0.1:{port}", timeout=30, transport=httpx.HTTPTransport(retries=5))
options = ["--headless", "--no-sandbox", "--no-proxy-server", f"--user-data-dir={create_directory()}"]
capabilities = {"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}}
session = "/session/" + send_command("/session", capabilities=capabilities)["sessionId"]
atexit.register(driver.delete, session)
send_command(f"{session}/url", url=f"https://127.0.0.1:{cluster.ports['n0'][0]}/dashboard")
token = tomllib.loads((cluster.directory / "admin.toml").read_text())["operator_token"]
execute_script(f"document.getElementById('token').value = '{token}'")
execute_script("document.getElementById('sign-in').requestSubmit()")
assert "getting worse" not in read_banner(run_rounds([0.8, 0.7, 0.6, 0.5, 0.4, 0.3]))
set_offline(True)
start_next_study(cluster)
set_offline(False)
last_version = run_rounds([5.0, 4.0, 3.0, 2.0])
if IS_CONTROL:
    send_command(f"{session}/refresh")
banner = read_banner(last_version)
report_result("getting worse" in banner, f"the loss fell at every version, and the banner is {banner!r}")
