"""Records what a release stores, as data/RELEASE.tar.xz. Never record a release again: its archive is the reference.

    cd tests
    sudo unshare --net --mount python -m system.upgrades.record_release RELEASE BINARY_DIRECTORY [PACKAGE_DIRECTORY]

BINARY_DIRECTORY holds moefed-VERSION of each release. From 0.3.0 on, PACKAGE_DIRECTORY holds that release's
built `moefed` package. The archive has one deployment directory for each stage of one history, with the nodes killed.
Its expected.json is what the release itself answered. All data is synthetic, and the keys protect nothing.
"""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from system.upgrades.site_model import Model
from system.upgrades.stored_deployment import API_ADDRESSES, NODE_NAMES, PEER_ADDRESSES, StoredDeployment, wait_until

SOURCE_DIRECTORY = Path(__file__).resolve().parent
NUMPY_SITES = ["north", "south", "east"]
REVOKED_SITES = ["revoked-before-backup", "revoked-after-backup", "revoked-after-restore"]
ROTATED_SITES = ["rotated-before-backup", "rotated-after-backup"]
TORCH_SITE_MODES = {"clinic": "differential", "ward": "consortium"}
SITES = [*NUMPY_SITES, *REVOKED_SITES, *ROTATED_SITES, *TORCH_SITE_MODES]
SNAPSHOT_ENTRY_COUNT = 2048


class Recorder(StoredDeployment):
    def __init__(self, directory, binary_directory, release, output_directory):
        super().__init__(directory, binary_directory / f"moefed-{release}")
        self.release, self.output_directory = release, output_directory
        self.random = np.random.default_rng(1)
        self.refused_tokens, self.backups, self.pinned_versions = {}, {}, []

    def get_version(self):
        return self.run_command("status")["version"]

    def save_tensors(self, path, scale):
        shapes = {name: tensor.shape for name, tensor in Model().state_dict().items()}
        tensors = {name: self.random.normal(0, scale, shape).astype(np.float32) for name, shape in shapes.items()}
        save_file(tensors, self.directory / path)

    def create_cluster(self):
        self.directory.mkdir()
        description = "format = 1\nsites_file = 'sites.csv'\n[settings]\nround_duration = '1h'\n"
        for name, api_address, peer_address in zip(NODE_NAMES, API_ADDRESSES, PEER_ADDRESSES, strict=True):
            description += f"[[nodes]]\n{name = }\n{api_address = }\n{peer_address = }\n"
        (self.directory / "cluster.toml").write_text(description)
        (self.directory / "sites.csv").write_text("\n".join(["site", *SITES]))
        (self.directory / "tokens.json").write_text(json.dumps({0: 70, 1: 30}))
        self.run_command("cluster provision --description cluster.toml")
        if self.release >= "0.3.0":
            for site in SITES:
                path, mode = self.directory / f"sites/{site}.toml", TORCH_SITE_MODES.get(site, "public")
                kit = re.sub(r"(?m)^(mode = .*|\[privacy\])\n", "", path.read_text())
                path.write_text(f"{kit}\n[privacy]\n{mode = }\n")
        self.save_tensors("model.safetensors", 0.3)
        self.start_nodes()
        self.run_command("cluster init --model model.safetensors")
        self.wait_until_ready()

    def prepare_submission(self, site):
        self.save_tensors(f"{site}-deltas.safetensors", 0.01)
        return f"submit --base-version {self.get_version()} --deltas {site}-deltas.safetensors --tokens tokens.json"

    def submit(self, site):
        receipt = self.run_site_command(site, self.prepare_submission(site))
        assert receipt["status"] == "accepted", receipt
        return receipt

    def publish_round(self, loss):
        """From release 0.2.0 on, the sites also report `loss` for the round's base."""
        for site in NUMPY_SITES:
            self.run_site_command(site, "sync --output sync.safetensors")
            if self.release >= "0.2.0":
                report = {"version": self.get_version(), "record_count": 100, "metrics": {"loss": loss}}
                response = self.send_request(self.read_token(f"sites/{site}.toml"), "evaluations", json.dumps(report))
                assert response[0] == 200, response
            self.submit(site)
        return self.run_command("round close")["version"]

    def run_torch_site(self, site, package_directory):
        command = [sys.executable, SOURCE_DIRECTORY / "record_sites_0_3.py", site]
        assert self.start_process(command, env={"PYTHONPATH": package_directory}).wait() == 0

    def run_private_rounds(self, package_directory):
        self.run_command("settings set --round-duration 10s")
        self.publish_round(3.0)
        self.run_torch_site("clinic", package_directory)
        self.run_command("settings set --round-duration 1h")
        last_round = self.run_site_command("clinic", "receipts")["receipts"]
        wait_until(lambda: self.get_version() == max(row["round"] for row in last_round))

    def invalidate_token(self, action, site):
        self.refused_tokens[site] = self.read_token(f"sites/{site}.toml")
        self.run_command(f"account {action} {site}")

    def force_snapshots(self):
        """Fills the log with failing actions, so that the ledger is a snapshot and the entries after it."""

        def pin_missing_version(request_id):
            request = {"request_id": request_id, "action": {"action": "pin_version", "version": 1 << 60}}
            assert self.send_request(token, "actions", json.dumps(request))[0] == 404

        token, first_id = self.read_token("admin.toml"), int(self.random.integers(1 << 20)) << 20
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(pin_missing_version, range(first_id, first_id + SNAPSHOT_ENTRY_COUNT)))
        paths = [self.directory / f"nodes/{name}/data/ledger/raft-0/snapshot" for name in NODE_NAMES]
        wait_until(lambda: all(map(Path.exists, paths)))

    def list_receipts(self):
        return {site: self.run_command(f"receipts {site}")["receipts"] for site in [*NUMPY_SITES, "clinic"]}

    def create_backup(self, name):
        self.run_command(f"backup create backups/{name}" + " --full" * (self.release >= "0.2.0"))
        version = self.get_version()
        versions = {version: self.export_version(version) for version in [*self.pinned_versions, version]}
        self.backups[name] = {"version": version, "versions": versions, "receipts": self.list_receipts()}

    def interrupt_submission(self, site):
        """Kills a slow upload once its spool is durable."""
        arguments, spool_directory = self.prepare_submission(site), self.directory / f"sites/{site}.state/spool"
        earlier_entries = set(spool_directory.glob("*.entry"))
        process = self.start_command(f"site {arguments} --config sites/{site}.toml --uplink-mbps 0.01")
        wait_until(lambda: set(spool_directory.glob("*.entry")) - earlier_entries)
        process.kill()
        process.wait()
        return arguments

    def save_directory(self, stage, expected):
        self.stop_nodes()
        ignored = shutil.ignore_patterns("*.log", "sync.safetensors")
        shutil.copytree(self.directory, self.output_directory / stage, ignore=ignored)
        self.save_expected_values(stage, expected)

    def save_expected_values(self, stage, expected):
        (self.output_directory / stage / "expected.json").write_text(json.dumps(expected))

    def record_stage(self, stage):
        """Leaves a paused round with a submission of `south` and a spool of `north`, and then finishes that round."""
        self.run_command("round pause")
        open_receipt, submit_arguments = self.submit("south"), self.interrupt_submission("north")
        version = self.get_version()
        expected = {
            "version": version,
            "versions": {index: self.export_version(index) for index in [*self.pinned_versions, version - 1, version]},
            "audit": self.run_command(f"audit --version {version}"),
            "receipts": self.list_receipts(),
            "site_receipts": {site: self.run_site_command(site, "receipts")["receipts"] for site in NUMPY_SITES},
            "open_receipt": open_receipt,
            "submit_arguments": submit_arguments,
            "refused_tokens": dict(self.refused_tokens),
            "backups": dict(self.backups),
            "status": self.run_command("status"),
            "actions": self.run_command("actions")["actions"],
            "accounts": self.run_command("account list")["accounts"],
            "settings": self.run_command("settings show"),
        }
        if self.release >= "0.2.0":
            expected["metrics"] = self.run_command("metrics")
        if self.release >= "0.3.0":
            expected["clinic_log"] = self.run_site_command("clinic", "log")
        assert all(receipt["round"] <= version for receipt in expected["receipts"]["north"]), "the kill came too late"
        self.save_directory(stage, expected)
        self.start_nodes()
        self.wait_until_ready()
        expected["resumed_receipt"] = self.run_site_command("north", submit_arguments)
        expected["next_version"] = self.export_version(self.run_command("round close")["version"])
        self.save_expected_values(stage, expected)
        self.run_command("round resume")

    def record_history(self, package_directory):
        self.create_cluster()
        if self.release >= "0.2.0":
            self.run_command("settings set --best-metric min:loss")
        if self.release >= "0.3.0":
            self.run_private_rounds(package_directory)
        self.pinned_versions = [self.publish_round(2.0)]
        self.run_command(f"model pin --version {self.pinned_versions[0]}")
        self.invalidate_token("revoke", "revoked-before-backup")
        self.invalidate_token("rotate-token", "rotated-before-backup")
        for loss in [1.5, 0.5, 1.0, 1.25]:
            self.publish_round(loss)
        self.force_snapshots()
        self.publish_round(0.75)
        self.create_backup("first")
        self.invalidate_token("revoke", "revoked-after-backup")
        self.invalidate_token("rotate-token", "rotated-after-backup")
        self.publish_round(1.5)
        if self.release >= "0.3.0":
            self.run_torch_site("ward", package_directory)
        self.record_stage("created")

        self.start_empty_nodes()
        self.run_command("backup restore backups/first")
        self.wait_until_ready()
        self.publish_round(1.0)
        self.create_backup("restored")
        self.invalidate_token("revoke", "revoked-after-restore")
        self.publish_round(1.0)
        self.record_stage("restored")

        if self.release >= "0.3.0":
            self.start_next_study()
            self.publish_round(2.0)
            self.create_backup("next-study")
            self.publish_round(1.0)
            self.record_stage("next-study")

    def start_next_study(self):
        self.run_command("study finish")
        self.run_command("backup create backups/finished --full")
        self.start_empty_nodes()
        self.save_tensors("model.safetensors", 0.3)
        self.run_command("study start --after backups/finished --model model.safetensors")
        self.wait_until_ready()
        self.backups, self.pinned_versions = {}, []

    def record_reverted_best_version(self):
        """Release 0.2.0 keeps a reverted version as the best."""
        self.create_cluster()
        self.run_command("settings set --best-metric min:loss")
        for loss in [2.3, 1.0, 0.1]:
            self.publish_round(loss)
        self.run_command("model revert --version 1")
        self.save_directory("reverted-best-version", {})

    def wait_for_log_message(self, message):
        wait_until(lambda: any(message in path.read_text() for path in self.directory.glob("*.log")))

    def record_fatal_revert(self):
        """This revert stops every node of release 0.3.0 at each start."""
        self.create_cluster()
        self.run_command("settings set --best-metric min:loss")
        versions = {}
        for loss in [2.3, 1.5, 1.0, 1.1, 1.05, 0.9, 0.8, 0.7, 0.6, 0.5]:
            version = self.publish_round(loss)
            versions[version] = self.export_version(version)
        receipt, revert = self.submit("south"), self.start_command("model revert --version 4")
        self.wait_for_log_message("panicked at crates/ledger/src/best_version.rs")
        revert.kill()
        self.save_directory("fatal-revert", {"reverted_weights": versions[4], "open_receipt": receipt})

    def record_fatal_settings(self):
        """This entry stops every node of release 0.3.0 at each start: its key decodes only where it is not first."""
        self.create_cluster()
        expected = {"open_receipt": self.submit("south"), "settings": self.run_command("settings show")}
        settings = {"training_config": {"optimizer": {"a": 1, "$serde_json::private::RawValue": "1"}}}
        request = json.dumps({"request_id": 1, "action": {"action": "update_settings", "settings": settings}})
        leader_index = NODE_NAMES.index(self.run_command("status")["ledger_leader"])
        with contextlib.suppress(OSError):
            self.send_request(self.read_token("admin.toml"), "actions", request, leader_index)
        self.wait_for_log_message("Raft has stopped")
        self.save_directory("fatal-settings", expected)

    def record_backup_by(self, release):
        """An operator of the earlier `release` creates the only backup."""
        self.publish_round(1.0)
        binary, self.binary = self.binary, self.binary.with_name(f"moefed-{release}")
        self.run_command("backup create backups/older --full")
        self.binary = binary
        status = self.run_command("status")
        expected = {"status": status, "weights": self.export_version(status["version"])}
        self.save_directory(f"backup-by-{release}", expected)

    def record_next_study_backup_by_0_2_0(self):
        self.create_cluster()
        self.start_next_study()
        self.record_backup_by("0.2.0")

    def record_backup_by_0_3_0(self):
        self.create_cluster()
        self.record_backup_by("0.3.0")


SPECIAL_STAGES = {
    "0.2.0": [Recorder.record_reverted_best_version],
    "0.3.0": [Recorder.record_fatal_revert, Recorder.record_fatal_settings, Recorder.record_next_study_backup_by_0_2_0],
    "0.3.1": [Recorder.record_backup_by_0_3_0],
}


def main(release, binary_directory, package_directory=None):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # An inventory stores absolute paths, so they must not be the recording machine's own.
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", "/srv"], check=True)
    deployment_directory, output_directory = Path("/srv/moefed"), Path("/srv/output")
    for record in [lambda recorder: recorder.record_history(package_directory), *SPECIAL_STAGES.get(release, [])]:
        with Recorder(deployment_directory, Path(binary_directory).resolve(), release, output_directory) as recorder:
            record(recorder)
        shutil.rmtree(deployment_directory)
    with tarfile.open(SOURCE_DIRECTORY / f"data/{release}.tar.xz", "w:xz", preset=9) as archive:
        for stage_directory in sorted(output_directory.iterdir()):
            archive.add(stage_directory, stage_directory.name)


if __name__ == "__main__":
    main(*sys.argv[1:])
