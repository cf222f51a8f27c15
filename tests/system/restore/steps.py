"""Steps that the tests of restores, studies and accounts share."""

import shutil

from system.harness import Node, create_directory


def restore_backup(cluster, *arguments, config="admin.toml", **options):
    """Restores a backup onto the empty nodes, confirms it, and returns the restore's report."""
    report = cluster.request_json("backup", "restore", *arguments, "--config", config, **options)
    cluster.request_json("backup", "confirm", "--config", config, **options)
    return report


def copy_operator_directory(cluster):
    """Returns a copy that knows nothing of the original's later commands."""
    directory = create_directory()
    for name in ("admin.toml", "ca.pem", "model.safetensors"):
        shutil.copy(cluster.directory / name, directory)
    shutil.copytree(cluster.directory / "authority", directory / "authority")
    return directory


def save_disks(cluster):
    """Restarts the nodes, and returns a copy of their data directories."""
    cluster.stop_nodes()
    directory = create_directory()
    for node in cluster.nodes:
        shutil.copytree(node.data_directory, directory / node.name)
    cluster.start_nodes()
    cluster.wait_until_ready()
    return directory


def return_disks(cluster, directory):
    """Restarts the nodes with the result of `save_disks`."""
    cluster.stop_nodes()
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)
        shutil.copytree(directory / node.name, node.data_directory)
    cluster.start_nodes()
    cluster.wait_until_ready()


def publish_submission(cluster, site=0, **options):
    """Returns the receipt of a submission whose round is published, and which the site has not seen published."""
    receipt = cluster.sync_and_submit(site, **options).json
    assert cluster.close_round() == receipt["round"]
    return receipt


def list_receipts(cluster, *arguments, site=0, **options):
    return cluster.request_json("site", "receipts", "--config", cluster.get_kit(site), *arguments, **options)[
        "receipts"
    ]


def copy_kit(cluster, site):
    """Returns a kit with the site's current token, and with a state directory of its own."""
    path = cluster.get_kit(site).with_stem(f"copy-{len(list(cluster.get_kit(site).parent.iterdir()))}")
    path.write_text(
        cluster.get_kit(site).read_text().replace(f"{cluster.get_site_name(site)}.state", f"{path.stem}.state")
    )
    return path


def get_sync_status(cluster, kit, timeout="10s"):
    """Returns the exit status of `moefed site sync`: 3 for a refused token, and 4 for an unavailable cluster."""
    return cluster.sync_site("any", "--timeout", timeout, kit=kit).returncode


def replace_machines(cluster):
    """Stops the nodes, and starts three empty ones with other names and addresses."""
    cluster.stop_nodes()
    first_index = len(cluster.all_nodes)
    cluster.nodes = [Node(cluster, index) for index in range(first_index, first_index + 3)]
    cluster.all_nodes += cluster.nodes
    cluster.provision_nodes()
    cluster.start_nodes()
