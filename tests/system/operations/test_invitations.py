"""`moefed account invite` and `moefed site enrol`."""

import csv
import subprocess
import tomllib

import pytest

from system.harness import Cluster, create_directory, run_command, start_proxy, wait_until
from system.restore.steps import copy_operator_directory, restore_backup

REFUSED, BAD_INPUT, UNAVAILABLE = 3, 2, 4


@pytest.fixture
def cluster():
    return Cluster(site_count=1)


def invite_sites(cluster, *arguments):
    return {row["site"]: row["code"] for row in cluster.request_json("account", "invite", *arguments)["invitations"]}


def enrol_site(code, directory, *arguments, **options):
    return run_command("site", "enrol", code, "--json", *arguments, directory=directory, **options)


def can_sync(directory):
    return run_command("site", "sync", "--output", "model.safetensors", directory=directory).returncode == 0


def read_kit(directory):
    return tomllib.loads((directory / "site.toml").read_text())


def get_states(cluster):
    return {account["name"]: account["state"] for account in cluster.request_json("account", "list")["accounts"]}


def count_reuse_problems(cluster):
    return sum("was used twice" in problem for problem in cluster.get_status()["problems"])


def test_list_of_400_sites_gets_codes_and_no_token_leaves_a_site(cluster, tmp_path):
    names = [f"hospital-{index:03}" for index in range(400)]
    (cluster.directory / "list.csv").write_text("\n".join(["site", "s0", *names]))
    output = cluster.run_command("account", "invite", "--from-csv", "list.csv", check=True).stdout
    codes = {row["site"]: row["code"] for row in csv.DictReader(output.splitlines())}
    assert list(codes) == names and len(set(codes.values())) == 400
    code = codes.pop("hospital-007")
    for damaged_code in (code[:-8], code[:100] + code[104:], code.replace("moefed1", "moefed2")):
        assert enrol_site(damaged_code, tmp_path).returncode == BAD_INPUT
    assert not any(tmp_path.iterdir())
    assert enrol_site(f"{code[:70]}\r\n {code[70:]}\n", tmp_path, check=True).json["privacy_mode"] == "differential"
    assert can_sync(tmp_path) and (tmp_path / "site.toml").stat().st_mode & 0o077 == 0
    assert enrol_site(codes["hospital-008"], tmp_path).returncode == BAD_INPUT
    assert invite_sites(cluster, "--from-csv", "list.csv") == codes
    states = get_states(cluster)
    assert [states[name] for name in ("s0", "hospital-007", "hospital-008")] == ["active", "active", "invited"]
    directories = [cluster.directory, *(node.data_directory for node in cluster.nodes)]
    assert subprocess.run(["grep", "-rF", read_kit(tmp_path)["token"], *directories]).returncode == 1
    assert can_sync(tmp_path) and cluster.sync_site(0).returncode == 0


def test_enrolment_is_repeatable_after_a_lost_reply_and_after_success(cluster, tmp_path):
    code = invite_sites(cluster, "north")["north"]

    def is_enrolled():
        return get_states(cluster)["north"] == "active"

    result = enrol_site(code, tmp_path, "--timeout", "10s", environment=start_proxy(is_enrolled))
    assert is_enrolled() and result.returncode == UNAVAILABLE and not (tmp_path / "site.toml").exists()
    enrol_site(code, tmp_path, check=True)
    kit = read_kit(tmp_path)
    enrol_site(code, tmp_path, check=True)
    assert read_kit(tmp_path) == kit and can_sync(tmp_path)
    assert not any(tmp_path.glob(".token-*")) and count_reuse_problems(cluster) == 0


def test_one_of_several_simultaneous_users_succeeds_and_the_operator_replaces_its_token(cluster):
    code, directories = invite_sites(cluster, "north")["north"], [create_directory() for _ in range(4)]
    processes = [cluster.start_command("site", "enrol", code, "--config", path / "site.toml") for path in directories]
    statuses = [process.wait(120) for process in processes]
    assert sorted(statuses) == [0, REFUSED, REFUSED, REFUSED]
    assert [can_sync(directory) for directory in directories] == [status == 0 for status in statuses]
    assert count_reuse_problems(cluster) == 1
    directory = directories[statuses.index(0)]
    with (directory / "site.toml").open("a") as kit:
        kit.write("epsilon = 2.0\n")
    new_code = invite_sites(cluster, "north", "--replace")["north"]
    assert not can_sync(directory) and enrol_site(code, directory).returncode == REFUSED
    enrol_site(new_code, directory, check=True)
    assert can_sync(directory) and read_kit(directory)["privacy"]["epsilon"] == 2
    assert count_reuse_problems(cluster) == 0


def test_expired_code_is_renewed_and_a_revoked_one_is_not(cluster, tmp_path):
    codes = invite_sites(cluster, "late", "--valid-for", "1ms") | invite_sites(cluster, "revoked")
    cluster.request_json("account", "revoke", "revoked")
    wait_until(lambda: get_states(cluster)["late"] == "invitation_expired")
    new_codes = invite_sites(cluster, *codes)
    assert list(new_codes) == ["late"]
    assert [enrol_site(code, tmp_path).returncode for code in codes.values()] == [REFUSED] * 2
    enrol_site(new_codes["late"], tmp_path, check=True)


@pytest.mark.parametrize("has_backup", [True, False], ids=["restore", "init"])
def test_new_ledger_revives_no_code_whose_use_or_revocation_the_directory_missed(cluster, has_backup):
    codes = invite_sites(cluster, "early", "late", "revoked", "unused")
    directories = {site: create_directory() for site in codes}
    enrol_site(codes["early"], directories["early"], check=True)
    cluster.request_json("backup", "create", backup := create_directory() / "backup")
    stale_directory = copy_operator_directory(cluster)
    enrol_site(codes["late"], directories["late"], check=True)
    cluster.request_json("account", "revoke", "revoked")
    cluster.wipe_nodes()
    cluster.directory, former_directory = stale_directory, cluster.directory
    (stale_directory / "nodes").symlink_to(former_directory / "nodes")
    if has_backup:
        restore_backup(cluster, backup)
    else:
        cluster.request_json("cluster", "init", "--model", "model.safetensors")
    assert [enrol_site(code, create_directory()).returncode for code in codes.values()] == [REFUSED] * 4
    assert can_sync(directories["early"]) and not can_sync(directories["late"])
    for site, code in invite_sites(cluster, "early", "late", "unused").items():
        enrol_site(code, directories[site], check=True)
    assert all(can_sync(directories[site]) for site in ("early", "late", "unused"))
