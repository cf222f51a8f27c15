"""Provisioning and renewal of certificates and authorities."""

import shutil
import socket
import ssl
import subprocess
import time
import tomllib

from system.harness import Cluster, allocate_ports, create_directory, run_command, wait_until


def test_provisioning_installs_new_api_authority_for_every_client():
    """Regression: provisioning with a new `ca` of `[api_certificate]` updates only the `ca.pem` of admin.toml.

    After the renewal, the kits and the further accounts cannot connect.
    """
    directory = create_directory()

    def create_certificate(name, options=""):
        command = (
            f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
        )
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
    cluster.description = issue_api_certificate("second")
    print(cluster.provision_nodes().text)
    cluster.run_command("cluster", "renew-certificates", check=True)
    print(cluster.provision_nodes().text)
    cluster.run_command("account", "list", check=True)
    commands = [
        ("site", "sync", "--output", "s0.safetensors", "--config", cluster.get_kit(0)),
        ("account", "list", "--config", "accounts/alice.toml"),
    ]
    statuses = [cluster.run_command(*command, "--timeout", "8s").returncode for command in commands]
    assert not any(statuses), f"commands with the kit and with the further account exit with {statuses}"


def test_provisioning_installs_new_public_ca():
    """Regression: Provisioning leaves `sites/ca.pem` unchanged if `public_ca` is new and `public_address` is not."""
    cluster = Cluster(description=f'public_address = "127.0.0.1:{allocate_ports(1)[0]}"')
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy-ca.key -out proxy-ca.pem -subj /CN=proxy"
    subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
    cluster.description += '\npublic_ca = "proxy-ca.pem"'
    print(cluster.provision_nodes().text)
    is_trusted = (cluster.directory / "proxy-ca.pem").read_text() in (cluster.directory / "sites/ca.pem").read_text()
    assert is_trusted, f"the kits trust the proxy's authority: {is_trusted}"


def test_kits_work_after_removal_of_public_ca():
    """Regression: the kits keep a proxy's authority after `public_ca` is removed and `public_address` is unchanged.

    The public address is that of node n0, as behind a TCP load balancer.
    """
    cluster = Cluster()
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy-ca.key -out proxy-ca.pem -subj /CN=proxy"
    subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
    address_line = f'public_address = "127.0.0.1:{cluster.get_node("n0").api_port}"\n'
    cluster.description = address_line + ('public_ca = "proxy-ca.pem"')
    cluster.provision_nodes()
    cluster.description = address_line
    print(cluster.provision_nodes().text)
    options = ("--config", cluster.get_kit(0), "--output", "s0.safetensors", "--timeout", "8s")
    sync = cluster.run_command("site", "sync", *options)
    assert sync.returncode == 0, f"`site sync` with the kit exits with {sync.returncode}, expected 0"


def test_provisioning_keeps_no_certificate_with_wrong_key():
    """Regression: `cluster provision` installs an `[api_certificate]` with a wrong key, and keeps it after the key is
    corrected.

    It needs the `openssl` command.
    """
    directory = create_directory()
    for name in ("current", "previous"):
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=moefed -keyout {name}.key -out {name}.pem"
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    description = (
        'format = 1\n[api_certificate]\ncertificate_file = "current.pem"\nkey_file = "own.key"\nca = "system"\n'
    )
    for index in range(3):
        description += f'[[nodes]]\nname = "n{index}"\n'
        description += f'api_address = "127.0.0.1:{23000 + index}"\npeer_address = "127.0.0.1:{23010 + index}"\n'
    (directory / "cluster.toml").write_text(description)
    arguments = ("cluster", "provision", "--description", "cluster.toml")
    shutil.copy(directory / ("previous.key"), directory / "own.key")
    print(run_command(*arguments, directory=directory).text)
    shutil.copy(directory / "current.key", directory / "own.key")
    run_command(*arguments, directory=directory, check=True)
    has_current_key = (directory / "nodes/n0/api.key").read_bytes() == (directory / "current.key").read_bytes()
    assert has_current_key, f"nodes/n0/api.key is the certificate's key: {has_current_key}"


def test_existing_kits_work_after_new_public_ca():
    """Regression: Provisioning with a new `public_ca` replaces `sites/ca.pem`, so the existing kits can no longer
    connect.

    The operator adds a reverse proxy and one site. Existing kits keep the nodes' addresses, but get the proxy's
    authority.
    """
    cluster = Cluster()
    sync_arguments = ("site", "sync", "--config", cluster.get_kit(0), "--output", "s0.safetensors", "--timeout", "8s")
    cluster.run_command(*sync_arguments, check=True)
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout proxy-ca.key -out proxy-ca.pem -subj /CN=proxy"
    subprocess.run(command.split(), cwd=cluster.directory, check=True, capture_output=True)
    public_address = f"127.0.0.1:{allocate_ports(1)[0]}"
    new_keys = f'public_address = "{public_address}"\n' + ('public_ca = "proxy-ca.pem"\n')
    description_path = cluster.directory / "cluster.toml"
    description_path.write_text(new_keys + description_path.read_text())
    (cluster.directory / "sites.csv").write_text("site\ns0\ns1\ns2\ns3\n")
    cluster.run_command("cluster", "provision", "--description", "cluster.toml")
    if tomllib.loads(cluster.get_kit(0).read_text())["connection"]["addresses"] == [public_address]:
        return
    sync = cluster.run_command(*sync_arguments)
    assert sync.returncode == 0, f"`site sync` with the existing kit exits with {sync.returncode}, expected 0"


def test_renewal_works_after_removal_of_external_certificate():
    """Regression: after `[api_certificate]` is removed, `renew-certificates` cannot parse the key that it had accepted.

    The key is the output of `openssl ecparam -genkey`, which begins with an EC PARAMETERS block.
    """
    directory = create_directory()
    for command in [
        "openssl ecparam -name prime256v1 -genkey -out api.key" + (""),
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
    statuses = [cluster.run_command(*command).returncode for command in commands]
    assert not any(statuses), f"the renewal and the next operator command exit with {statuses}"


def test_renewal_covers_new_public_address():
    """Regression: `renew-certificates` after a change of `public_address` prints "Renewed", but the certificates lack
    the new host.

    docs/operator-guide.md says only "Renew after changing `public_address`".
    """
    cluster = Cluster(description='public_address = "127.0.0.2:23999"')
    description_path = cluster.directory / "cluster.toml"
    description_path.write_text(description_path.read_text().replace("127.0.0.2", "127.0.0.3"))
    renewal = cluster.run_command("cluster", "renew-certificates")
    command = ["openssl", "x509", "-in", "nodes/n0/api.pem", "-noout", "-ext", "subjectAltName"]
    hosts = subprocess.check_output(command, cwd=cluster.directory, text=True).splitlines()[-1].strip()
    is_silent = renewal.returncode == 0 and "provision" not in renewal.text
    assert not is_silent or "127.0.0.3" in hosts, f"the certificate names {hosts}, expected 127.0.0.3"


def write_certificate(directory, day_count):
    command = (
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -days"
        f" {day_count}"
    )
    subprocess.run(
        [*command.split(), "-keyout", "own.key", "-out", "own.pem"], cwd=directory, check=True, capture_output=True
    )


def test_renewal_in_copied_directory_reads_its_own_files():
    """Regression: in a copy of the directory, `renew-certificates` installs the original directory's old
    `[api_certificate]` files.

    It needs the `openssl` command.
    """
    directory = create_directory()
    write_certificate(directory, 1)
    (directory / "cluster.toml").write_text(
        'format = 1\n[api_certificate]\ncertificate_file = "own.pem"\nkey_file = "own.key"\nca = "system"\n'
        + "".join(
            f'[[nodes]]\nname = "n{index}"\napi_address = "127.0.0.1:{23000 + index}"\npeer_address ='
            f' "127.0.0.1:{23010 + index}"\n'
            for index in range(3)
        )
    )
    run_command("cluster", "provision", "--description", "cluster.toml", directory=directory, check=True)
    directory = shutil.copytree(directory, create_directory() / "copy")
    write_certificate(directory, 365)
    result = run_command("cluster", "renew-certificates", directory=directory)
    is_renewed = (directory / "nodes" / "n0" / "api.pem").read_bytes() == (directory / "own.pem").read_bytes()
    assert result.returncode != 0 or is_renewed, (
        f"{result.text} The node's file has the {'new' if is_renewed else 'old'} certificate."
    )


def test_status_warns_of_expiry_after_incomplete_renewal():
    """Regression: after an incomplete renewal the nodes keep a certificate that expires within a day, and the status no
    longer warns.

    The trigger is that the copies of the new files are truncated, as on a full disk.
    """
    cluster = Cluster()
    cluster.wait_until_ready()

    def list_served_days():
        context, days = ssl.create_default_context(cafile=cluster.directory / "ca.pem"), []
        for api_port in [node.api_port for node in cluster.nodes]:
            with context.wrap_socket(
                socket.create_connection(("127.0.0.1", api_port)), server_hostname="127.0.0.1"
            ) as stream:
                days.append(round((ssl.cert_time_to_seconds(stream.getpeercert()["notAfter"]) - time.time()) / 86400))
        return days

    def list_warnings():
        return [problem for problem in cluster.get_status()["problems"] if "certificate" in problem]

    cluster.run_command("cluster", "renew-certificates", "--valid-days", 1, check=True)
    wait_until(lambda: max(list_served_days()) <= 1 and list_warnings())
    print("before the renewal:", list_warnings()[0])
    workstation = create_directory() / "deployment"
    shutil.copytree(cluster.directory, workstation, ignore=shutil.ignore_patterns("data"))
    cluster.run_command("cluster", "renew-certificates", directory=workstation, check=True)
    for name in cluster.node_names:
        config = tomllib.loads((workstation / "nodes" / name / "node.toml").read_text())
        for listener in ["api_certificate", "peer_certificate"]:
            file_name = config[listener]["certificate_file"]
            (cluster.directory / "nodes" / name / file_name).write_bytes(b"")
    list_served_days()
    time.sleep(5)
    days, warnings = list_served_days(), list_warnings()
    print(cluster.run_command("status").text.splitlines()[-1])
    assert min(days) >= 30 or warnings, f"the served certificates expire in {days} days; warnings: {warnings}"
