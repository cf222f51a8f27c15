"""Headless Chromium, driven through chromedriver."""

import subprocess
import tomllib

import httpx

from system.harness.commands import allocate_ports, create_directory


class Dashboard:
    """The dashboard of the first node in `admin_config_path`, with the operator signed in."""

    def __init__(self, admin_config_path):
        [port] = allocate_ports(1)
        subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.DEVNULL)
        transport = httpx.HTTPTransport(retries=8)
        self._driver = httpx.Client(base_url=f"http://127.0.0.1:{port}/session", timeout=60, transport=transport)
        # These tests run as root, for which Chromium has no sandbox.
        options = ["--headless", "--no-sandbox", "--no-proxy-server", f"--user-data-dir={create_directory()}"]
        capabilities = {"alwaysMatch": {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}}
        response = self._driver.post(f"http://127.0.0.1:{port}/session", json={"capabilities": capabilities})
        self._session_id = response.raise_for_status().json()["value"]["sessionId"]
        config = tomllib.loads(admin_config_path.read_text())
        self.send_command("url", url=f"https://{config['connection']['addresses'][0]}/dashboard")
        self.run_script("document.getElementById('token').value = arguments[0]", config["operator_token"])
        self.run_script("document.getElementById('sign-in').requestSubmit()")

    def send_command(self, path, **parameters):
        return self._driver.post(f"{self._session_id}/{path}", json=parameters).raise_for_status().json()["value"]

    def run_script(self, script, *arguments):
        return self.send_command("execute/sync", script=script, args=arguments)

    def read_text(self, element_id):
        return self.run_script("return document.getElementById(arguments[0]).innerText", element_id)
