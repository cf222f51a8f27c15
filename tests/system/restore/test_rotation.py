"""A rotation issues a token, and never decides a site's privacy settings."""

import re
import shutil
import tomllib

import moefed
from system.harness import Cluster, create_constant_tensors, create_directory
from system.restore.steps import copy_kit, get_sync_status


def test_rotation_changes_only_the_token_of_a_kit_that_the_directory_has(cluster):
    kit, old_kit = cluster.get_kit(0), copy_kit(cluster, 0)
    kit.write_text(kit.read_text().replace('mode = "public"', "epsilon = 2.0").replace("s0.state", "edited.state"))
    expected = tomllib.loads(kit.read_text())
    cluster.request_json("account", "rotate-token", "s0")
    assert tomllib.loads(kit.read_text()) | {"token": expected["token"]} == expected
    assert [get_sync_status(cluster, path) for path in (old_kit, kit)] == [3, 0]


def test_site_whose_kit_was_deleted_gets_only_the_line_of_its_token(cluster):
    site_kit = copy_kit(cluster, 0)
    cluster.get_kit(0).unlink()
    path = cluster.directory / cluster.request_json("account", "rotate-token", "s0")["file"]
    assert (path.name, list(tomllib.loads(path.read_text())), path.stat().st_mode & 0o777) == (
        "s0.token",
        ["token"],
        0o600,
    )
    assert not cluster.get_kit(0).exists()
    assert get_sync_status(cluster, site_kit) == 3
    site_kit.write_text(re.sub("token = .*", path.read_text().splitlines()[-1], site_kit.read_text()))
    assert get_sync_status(cluster, site_kit) == 0


def test_new_kit_has_the_strictest_mode(cluster):
    cluster.get_kit(0).unlink()
    assert cluster.request_json("account", "rotate-token", "s0", "--new-kit")["privacy_mode"] == "differential"
    assert cluster.sync_site(0).returncode == 0


def test_rotation_that_cannot_write_its_file_invalidates_no_token():
    """The operator's directory has moved."""
    cluster = Cluster()
    shutil.copy(cluster.directory / "ca.pem", cluster.directory / "public-ca.pem")
    cluster.description = f'public_address = "127.0.0.1:{cluster.get_node("n0").api_port}"\npublic_ca = "public-ca.pem"'
    cluster.provision_nodes()
    # The running nodes keep `nodes` and `data`.
    new_directory = create_directory()
    for name in ("admin.toml", "authority", "ca.pem", "cluster.toml", "public-ca.pem", "sites", "sites.csv"):
        shutil.move(cluster.directory / name, new_directory)
    cluster.directory = new_directory
    assert cluster.sync_and_submit(0).returncode == 0
    rotation = cluster.run_command("account", "rotate-token", "s0")
    submission = cluster.sync_and_submit(0)
    assert not submission.returncode, (
        f"the rotation exits with {rotation.returncode}, and a submission with the kit with {submission.returncode}"
    )


def test_rotation_gives_the_kept_kit_the_stricter_mode_that_its_site_declared():
    """The site has edited its own copy."""
    cluster, site_directory = Cluster(privacy="public"), create_directory()
    shutil.copy(cluster.directory / "sites" / "ca.pem", site_directory)
    (site_directory / "site.toml").write_text(cluster.get_kit(0).read_text().replace('"public"', '"consortium"'))
    with moefed.Site(site_directory / "site.toml", timeout_seconds=20) as site:
        counts = dict.fromkeys(range(4), 1000)
        site.submit(site.sync().version, create_constant_tensors(0.125), tokens=counts, records=counts)
    assert cluster.request_json("status")["site_privacy"]["s0"]["mode"] == "consortium"
    cluster.run_command("account", "rotate-token", "s0", check=True)
    mode = tomllib.loads(cluster.get_kit(0).read_text())["privacy"]["mode"]
    assert mode != "public", f"the site has declared consortium, and its new kit has the mode {mode}"


def test_site_keeps_its_edited_state_directory_after_a_rotation():
    """Its receipts and budgets are there."""
    cluster = Cluster()
    kit = cluster.get_kit(0)
    kit.write_text(kit.read_text().replace("s0.state", str(cluster.directory / "site-disk")))
    cluster.provision_nodes()
    assert cluster.sync_and_submit(0).returncode == 0
    cluster.run_command("account", "rotate-token", "s0", check=True)
    cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", kit, check=True)
    receipt_count = len(cluster.request_json("site", "receipts", "--config", kit)["receipts"])
    assert receipt_count == 1, f"the site has {receipt_count} receipts, expected 1"
