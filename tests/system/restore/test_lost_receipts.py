"""Lost receipts."""

import re
import shutil
import tomllib

from system.harness import ApiCluster, expect_failure, measure_wait


def test_verdicts_are_derived_from_the_rounds_if_the_receipts_are_lost():
    """The restore skipped a damaged record of receipts."""
    cluster = ApiCluster(site_count=3, expert_count=2, expert_bytes=1024)
    submissions = [cluster.create_submission(f"s{index}", 0, [0]) for index in range(3)]
    receipts = []
    for submission in submissions[:2]:
        receipts.append(cluster.send_submission(*submission))
        cluster.request_json("round", "close")
    assert [receipt["status"] for receipt in receipts] == ["accepted", "deferred"], receipts
    backup_directory = cluster.directory / "backup"
    cluster.request_json("backup", "create", str(backup_directory))
    archive_path = backup_directory / "archive"
    archive_path.write_bytes(archive_path.read_bytes().replace(b"accepted", b"ACCEPTED"))
    assert cluster.run_json_command("backup", "verify", str(backup_directory))[0] != 0
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", str(backup_directory))
    cluster.request_json("backup", "confirm")
    responses = [cluster.request_with_retry("POST", "/v1/submissions", it["site"], it) for it, _ in submissions]
    assert all(status == 200 or body["code"] == "released" for status, body in responses), responses
    lacks_verdict = any(status != 200 for status, _ in responses)
    if not lacks_verdict:
        assert [body["receipt"] for _, body in responses[:2]] == receipts, responses
        assert responses[2][1]["receipt"]["reason"] == "stale_base", responses
    assert not lacks_verdict, f"the responses to two merged submissions and a new one are {responses}"


def test_submissions_get_a_verdict_if_their_receipts_and_rounds_are_lost():
    """The restore skipped both records."""
    cluster = ApiCluster(site_count=3, expert_count=2, expert_bytes=1024)
    submissions = [cluster.create_submission(f"s{index}", 0, [0]) for index in range(3)]
    receipts = []
    for submission in submissions[:2]:
        receipts.append(cluster.send_submission(*submission))
        cluster.request_json("round", "close")
    assert [receipt["status"] for receipt in receipts] == ["accepted", "deferred"], receipts
    backup_directory = cluster.directory / "backup"
    cluster.request_json("backup", "create", str(backup_directory))
    archive_path = backup_directory / "archive"
    archive_path.write_bytes(b"")
    assert cluster.run_json_command("backup", "verify", str(backup_directory))[0] != 0
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", str(backup_directory))
    cluster.request_json("backup", "confirm")
    responses = [cluster.request_with_retry("POST", "/v1/submissions", it["site"], it) for it, _ in submissions]
    assert all(status == 200 or body["code"] == "released" for status, body in responses), responses
    lacks_verdict = any(status != 200 for status, _ in responses)
    if not lacks_verdict:
        assert [body["receipt"] for _, body in responses[:2]] == receipts, responses
        assert responses[2][1]["receipt"]["reason"] == "stale_base", responses
    with expect_failure("UC2c"):
        assert not lacks_verdict, f"the responses to two merged submissions and a new one are {responses}"


def test_records_that_a_restore_skipped_raise_the_alert():
    """The gauge of MoefedArchiveRecordsLost counts them."""
    cluster = ApiCluster(expert_count=2, expert_bytes=1024)
    cluster.tokens["auditor"] = tomllib.loads(next(cluster.directory.rglob("admin.toml")).read_text())["auditor_token"]

    def read_lost_count():
        status, body = cluster.send_request(cluster.nodes[0], "GET", "/metrics", "auditor", timeout=30)
        assert status == 200, body
        return float(re.search(r"^moefed_archive_lost_records (\S+)$", body.decode(), re.MULTILINE)[1])

    intact_directory, damaged_directory = cluster.directory / "intact", cluster.directory / "damaged"
    cluster.request_json("backup", "create", str(intact_directory))
    (shutil.copytree(intact_directory, damaged_directory) / "archive").write_bytes(b"")
    cluster.wipe_nodes()
    cluster.request_json("backup", "restore", str(damaged_directory))
    cluster.request_json("backup", "confirm")
    is_reported = measure_wait(lambda: read_lost_count() > 0, 10)
    cluster.request_json("backup", "repair", str(intact_directory))
    assert measure_wait(lambda: read_lost_count() == 0, 20)
    assert is_reported, f"the gauge counts the skipped records: {bool(is_reported)}"
