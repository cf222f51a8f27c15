"""VA2: provisioning with a new `ca` of `[api_certificate]` updates only the `ca.pem` of admin.toml.

After the renewal, the kits and the further accounts cannot connect. With --control the same authority issues the new
certificate. It needs the `openssl` command.
"""

import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result

directory = create_directory()


def create_certificate(name, options=""):
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def issue_api_certificate(authority):
    """Returns the section of the description."""
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    create_certificate("api", f"-CA {authority}.pem -CAkey {authority}.key {extensions}")
    files = {"certificate_file": "api.pem", "key_file": "api.key", "ca": f"{authority}.pem"}
    return "[api_certificate]\n" + "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())


create_certificate("first")
create_certificate("second")
cluster = Cluster(description=issue_api_certificate("first"))
cluster.run_command("account", "add", "alice", "--role", "operator", check=True)
cluster.description = issue_api_certificate("first" if IS_CONTROL else "second")
print(cluster.provision_nodes().text)
cluster.print_command("cluster", "renew-certificates", check=True)
print(cluster.provision_nodes().text)
cluster.run_command("account", "list", check=True)
commands = [
    ("site", "sync", "--output", "s0.safetensors", "--config", cluster.get_kit(0)),
    ("account", "list", "--config", "accounts/alice.toml"),
]
statuses = [cluster.print_command(*command, "--timeout", "8s").returncode for command in commands]
report_result(any(statuses), f"commands with the kit and with the further account exit with {statuses}")
