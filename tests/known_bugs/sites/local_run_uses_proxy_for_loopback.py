"""SETUP-02, SETUP-06: with HTTPS_PROXY set, `moefed run` sends the requests for its own local nodes to the proxy.

A proxy on another machine cannot reach them, and Squid's default configuration refuses loopback destinations. The run,
like `moefed demo`, prints no cause for 2 minutes and then fails. The control adds 127.0.0.1 to NO_PROXY.
"""

import socketserver
import subprocess
import threading

from harness import BINARY, IS_CONTROL, build_tensors, create_directory, report_result, run_command
from safetensors.numpy import save_file

TIMEOUT_SECONDS = 45
request_lines = []


class RefusingProxy(socketserver.StreamRequestHandler):
    def handle(self):
        request_lines.append(self.rfile.readline().decode().strip())
        self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")


proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), RefusingProxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
environment = {"HTTPS_PROXY": f"http://127.0.0.1:{proxy.server_address[1]}"}
environment |= {"NO_PROXY": "127.0.0.1"} if IS_CONTROL else {}
directory = create_directory()
save_file(build_tensors(0), directory / "model.safetensors")
save_file(build_tensors(1, [0]), directory / "deltas.safetensors")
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
report_result(exit_status != 0, f"exit status {exit_status}; the proxy received {sorted(set(request_lines))}")
