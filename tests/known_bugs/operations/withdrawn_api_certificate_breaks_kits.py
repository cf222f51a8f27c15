"""WA5: an `[api_certificate]` that is provisioned and removed again leaves its `ca` in the kits and further accounts.

The nodes keep their certificates of the built-in authority throughout. With --control the section is never added. It
needs the `openssl` command.
"""

import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result

directory = create_directory()
command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -keyout api.key -out api.pem"
subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
files = {"certificate_file": "api.pem", "key_file": "api.key", "ca": "api.pem"}
section = "[api_certificate]\n" + "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
cluster = Cluster()
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
for description in ("" if IS_CONTROL else section, ""):
    cluster.description = description
    print(cluster.provision_nodes().text)
cluster.run_command("account", "list", check=True)
commands = [
    ("site", "sync", "--output", "s0.safetensors", "--config", cluster.get_kit(0)),
    ("account", "list", "--config", "accounts/alice.toml"),
]
statuses = [cluster.print_command(*command, "--timeout", "8s").returncode for command in commands]
report_result(any(statuses), f"commands with the kit and with the further account exit with {statuses}")
