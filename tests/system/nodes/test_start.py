"""Starting a node on a damaged or foreign data directory."""

import shutil
import subprocess

from system.harness import ApiCluster


def test_node_leaves_foreign_data_directory_unchanged():
    """A node that is started on another node's data directory refuses to start before it writes to the store."""
    cluster = ApiCluster()
    cluster.publish_round(range(8))
    node, owner = cluster.nodes[:2]
    node.kill_process()
    owner.kill_process()
    node.wipe_disk()
    shutil.copytree(owner.data_directory, node.data_directory)
    node.start_process()
    assert node.process.wait(20) != 0
    differences = subprocess.run(
        ["diff", "-rq", f"{node.name}/data", f"{owner.name}/data"], cwd=node.disk.parent, capture_output=True, text=True
    ).stdout
    assert not differences, f"{len(differences.splitlines())} files changed\n{differences}"
