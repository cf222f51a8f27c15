"""Provisions and runs a deployment of NVIDIA FLARE: one server and one client per site, with mutual TLS."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from nvflare.fuel.flare_api.flare_api import new_secure_session

from peers.harness import SERVER_PORT, Harness

ADMIN_NAME = "admin@example.org"
SERVER_NAME = "localhost"
TASK_REQUEST_INTERVAL_SECONDS = 0.5


def write_json(path: Path, value: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(value))


def provision_project(harness: Harness) -> Path:
    """Returns the directory of the participants' startup kits."""
    directory, site_count = harness.directory, harness.workload.site_count
    participants: list[dict[str, object]] = [
        {"name": SERVER_NAME, "type": "server", "org": "network", "fed_learn_port": SERVER_PORT},
        {"name": ADMIN_NAME, "type": "admin", "org": "network", "role": "project_admin"},
    ]
    for index in range(site_count):
        address = {"host": SERVER_NAME, "port": harness.get_site_port(index)}
        participants.append({"name": f"site-{index}", "type": "client", "org": "network", "connect_to": address})
    builders = [
        {"path": "nvflare.lighter.impl.workspace.WorkspaceBuilder"},
        {"path": "nvflare.lighter.impl.static_file.StaticFileBuilder", "args": {"scheme": "http"}},
        {"path": "nvflare.lighter.impl.cert.CertBuilder"},
        {"path": "nvflare.lighter.impl.signature.SignatureBuilder"},
    ]
    project = {"api_version": 3, "name": "moe", "description": "", "participants": participants, "builders": builders}
    write_json(directory / "project.yml", project)
    command = [str(Path(sys.executable).with_name("nvflare")), "provision", "-p", "project.yml", "-w", "workspace"]
    subprocess.run(command, cwd=directory, check=True)
    kit_directory = directory / "workspace" / "moe" / "prod_00"
    local_directory = kit_directory / SERVER_NAME / "local"
    resources = json.loads((local_directory / "resources.json.default").read_text())
    resources["servers"][0].update(max_num_clients=site_count, download_job_url="http://127.0.0.1/")
    resources["snapshot_persistor"]["args"]["storage"]["args"]["root_dir"] = str(directory / "snapshots")
    for component in resources["components"]:
        if component["id"] == "job_manager":
            component["args"]["uri_root"] = str(directory / "jobs")
    write_json(local_directory / "resources.json", resources)
    return kit_directory


def create_job(harness: Harness) -> Path:
    job_directory = harness.directory / "job"
    meta = {"name": "moe", "deploy_map": {"app": ["@ALL"]}, "min_clients": harness.workload.site_count}
    server: dict[str, object] = {
        "server": {"task_request_interval": TASK_REQUEST_INTERVAL_SECONDS},
        "workflows": [{"id": "controller", "path": "flare_app.SparseController", "args": {}}],
    }
    client: dict[str, object] = {
        "executors": [{"tasks": ["*"], "executor": {"path": "flare_app.SparseExecutor", "args": {}}}]
    }
    write_json(job_directory / "meta.json", meta)
    for role, config in [("server", server), ("client", client)]:
        path = job_directory / "app" / "config" / f"config_fed_{role}.json"
        write_json(path, {"format_version": 2, "components": [], **config})
    (job_directory / "app" / "custom").mkdir()
    shutil.copy(Path(__file__).with_name("flare_app.py"), job_directory / "app" / "custom")
    return job_directory


def list_arguments(role: str, workspace: Path) -> list[str]:
    settings = ["secure_train=true", "config_folder=config", "org=network"]
    return [
        f"nvflare.private.fed.app.{role}.{role}_train",
        "-m",
        str(workspace),
        "-s",
        f"fed_{role}.json",
        "--set",
        *settings,
    ]


def run_deployment() -> None:
    harness = Harness()
    site_count, kit_directory = harness.workload.site_count, provision_project(harness)
    harness.start_server(*list_arguments("server", kit_directory / SERVER_NAME))
    for name in (f"site-{index}" for index in range(site_count)):
        module, *arguments = list_arguments("client", kit_directory / name)
        harness.start_module(name, module, *arguments, f"uid={name}")
    harness.wait_until(lambda: f"Total clients: {site_count}" in (harness.directory / "server.log").read_text())
    session = new_secure_session(ADMIN_NAME, str(kit_directory / ADMIN_NAME), timeout=30)
    session.submit_job(str(create_job(harness)))
    session.close()
    harness.finish_run()


if __name__ == "__main__":
    run_deployment()
    # The admin session leaves non-daemon threads, which block a normal exit.
    os._exit(0)
