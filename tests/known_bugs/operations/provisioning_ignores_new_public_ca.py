"""Provisioning leaves `sites/ca.pem` unchanged if `public_ca` is new and `public_address` is not.

With --control the same command also adds a site.
"""

import subprocess

from harness import IS_CONTROL, Cluster, find_free_ports, report_result

cluster = Cluster(description=f'public_address = "127.0.0.1:{find_free_ports(1)[0]}"')
command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy-ca.key -out proxy-ca.pem -subj /CN=proxy"
subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
cluster.description += '\npublic_ca = "proxy-ca.pem"'
if IS_CONTROL:
    (cluster.directory / "sites.csv").write_text("site\ns0\ns1\ns2\ns3\n")
print(cluster.provision_nodes().text)
is_trusted = (cluster.directory / "proxy-ca.pem").read_text() in (cluster.directory / "sites/ca.pem").read_text()
report_result(not is_trusted, f"the kits trust the proxy's authority: {is_trusted}")
