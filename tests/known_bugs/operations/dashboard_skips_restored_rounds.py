"""XC12: after a restore that repeats a revert, the dashboard's history skips the backup's rounds after the target.

With --control there is no revert. Needs chromium and chromedriver.
"""

import atexit
import subprocess
import tomllib

import httpx
from harness import IS_CONTROL, Cluster, create_directory, find_free_ports, report_result, wait_until


def send_command(path, **parameters):
    return driver.post(path, json=parameters).raise_for_status().json()["value"]


def execute_script(script):
    return send_command(f"{session}/execute/sync", script=script, args=[])


def list_shown_rounds():
    return execute_script("return [...document.querySelectorAll('#history a')].map((link) => Number(link.innerText))")


cluster = Cluster()
sites = cluster.open_sites(3)
for _ in range(3):
    cluster.run_round(sites)
cluster.run_command("model", "pin", "--version", 1, check=True)
cluster.run_command("backup", "create", "backup", check=True)
if not IS_CONTROL:
    cluster.run_command("model", "revert", "--version", 1, check=True)
cluster.wipe_nodes()
cluster.run_command("backup", "restore", "backup", check=True)
cluster.run_command("round", "show", 3, check=True)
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
wait_until(list_shown_rounds)
execute_script("document.querySelector('#history-pages a').click()")
wait_until(lambda: 1 in list_shown_rounds())
rounds = list_shown_rounds()
report_result(rounds != [3, 2, 1], f"the page before the restore lists rounds {rounds}")
