"""TC5: after `[api_certificate]` is removed, `renew-certificates` cannot parse the key that it had accepted.

The key is the output of `openssl ecparam -genkey`, which begins with an EC PARAMETERS block. With --control it has no
such block. It needs the `openssl` command.
"""

import subprocess

from harness import IS_CONTROL, Cluster, create_directory, report_result

directory = create_directory()
for command in [
    "openssl ecparam -name prime256v1 -genkey -out api.key" + (" -noout" if IS_CONTROL else ""),
    "openssl req -x509 -key api.key -subj /CN=api -out api.pem -addext basicConstraints=CA:FALSE"
    " -addext subjectAltName=IP:127.0.0.1",
]:
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
files = {"certificate_file": "api.pem", "key_file": "api.key", "ca": "api.pem"}
section = "[api_certificate]\n" + "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())
cluster = Cluster(description=section)
cluster.run_command("account", "list", check=True)
cluster.description = ""
cluster.provision_nodes()
commands = [("cluster", "renew-certificates"), ("account", "list", "--timeout", "8s")]
statuses = [cluster.print_command(*command).returncode for command in commands]
report_result(any(statuses), f"the renewal and the next operator command exit with {statuses}")
