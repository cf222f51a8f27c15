"""VA3: the kits keep a proxy's authority after `public_ca` is removed and `public_address` is unchanged.

The public address is that of node n0, as behind a TCP load balancer. With --control `public_ca` is never set. It needs
the `openssl` command.
"""

import subprocess

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy-ca.key -out proxy-ca.pem -subj /CN=proxy"
subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
address_line = f'public_address = "127.0.0.1:{cluster.ports["n0"][0]}"\n'
cluster.description = address_line + ("" if IS_CONTROL else 'public_ca = "proxy-ca.pem"')
cluster.provision_nodes()
cluster.description = address_line
print(cluster.provision_nodes().text)
options = ("--config", cluster.get_kit(0), "--output", "s0.safetensors", "--timeout", "8s")
sync = cluster.print_command("site", "sync", *options)
report_result(sync.returncode != 0, f"`site sync` with the kit exits with {sync.returncode}, expected 0")
