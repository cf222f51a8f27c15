"""UC2c: submissions get no verdict if their receipts and their rounds are lost. The control's backup is intact."""

from harness import IS_CONTROL, Cluster, enter_namespaces, exit_with_result

cluster = Cluster(enter_namespaces(), site_count=3, expert_count=2, expert_bytes=1024)
submissions = [cluster.create_submission(f"s{index}", 0, [0]) for index in range(3)]
receipts = []
for submission in submissions[:2]:
    receipts.append(cluster.send_submission(*submission))
    cluster.require_command("round", "close")
assert [receipt["status"] for receipt in receipts] == ["accepted", "deferred"], receipts
backup_directory = cluster.directory / "backup"
cluster.require_command("backup", "create", str(backup_directory))
if not IS_CONTROL:
    archive_path = backup_directory / "archive"
    archive_path.write_bytes(b"")
    assert cluster.run_command("backup", "verify", str(backup_directory))[0] != 0
cluster.wipe_nodes()
cluster.require_command("backup", "restore", str(backup_directory))
responses = [cluster.request_with_retry("POST", "/v1/submissions", it["site"], it) for it, _ in submissions]
assert all(status == 200 or body["code"] == "released" for status, body in responses), responses
lacks_verdict = any(status != 200 for status, _ in responses)
if not lacks_verdict:
    assert [body["receipt"] for _, body in responses[:2]] == receipts, responses
    assert responses[2][1]["receipt"]["reason"] == "stale_base", responses
exit_with_result(lacks_verdict, f"the responses to two merged submissions and a new one are {responses}")
