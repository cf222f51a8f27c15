"""A rotation issues a token, and never decides a site's privacy settings."""

import re
import tomllib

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
