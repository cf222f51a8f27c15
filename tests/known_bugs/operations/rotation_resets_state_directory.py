"""`rotate-token` silently replaces the edited `state_directory` of a kit, so the site continues with an empty one.

With --control the kit is not edited.
"""

from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster()
kit = cluster.get_kit(0)
if not IS_CONTROL:
    kit.write_text(kit.read_text().replace("s0.state", str(cluster.directory / "site-disk")))
cluster.provision_nodes()
assert cluster.submit_delta(0).returncode == 0
cluster.print_command("account", "rotate-token", "s0", check=True)
cluster.run_command("site", "sync", "--output", "synced.safetensors", "--config", kit, check=True)
receipt_count = len(cluster.request_json("site", "receipts", "--config", kit)["receipts"])
report_result(receipt_count != 1, f"the site has {receipt_count} receipts, expected 1")
