"""In a moved directory, `rotate-token` invalidates a site's token, then fails with bad input and writes no kit.

The description has a `public_ca` file inside the directory. With --control the directory is not moved.
"""

import shutil

from harness import IS_CONTROL, Cluster, create_directory, report_result

cluster = Cluster()
shutil.copy(cluster.directory / "ca.pem", cluster.directory / "public-ca.pem")
cluster.description = f'public_address = "127.0.0.1:{cluster.ports["n0"][0]}"\npublic_ca = "public-ca.pem"'
cluster.provision_nodes()
if not IS_CONTROL:
    # The running nodes keep `nodes` and `data`.
    new_directory = create_directory()
    for name in ("admin.toml", "authority", "ca.pem", "cluster.toml", "public-ca.pem", "sites", "sites.csv"):
        shutil.move(cluster.directory / name, new_directory)
    cluster.directory = new_directory
assert cluster.submit_delta(0).returncode == 0
rotation = cluster.print_command("account", "rotate-token", "s0")
submission = cluster.submit_delta(0)
report_result(
    submission.returncode,
    f"the rotation exits with {rotation.returncode}, and a submission with the kit with {submission.returncode}",
)
