"""A stand-in for the kubelet, which runs each pod's command as a process and applies the pod's probes to it.

It uses no image and ignores the security context. A volume is a directory that replaces its mount path in the command,
except that /dev/shm is mounted.
"""

import base64
import os
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

from system.harness import BINARY, create_directory, run_shell
from system.kubernetes.control_plane import TLS_CONTEXT, list_objects, send_request

NAMESPACE_PATH = "/api/v1/namespaces/moefed"


class Kubelet:
    def __init__(self):
        self.directory = create_directory()
        run_shell(f"mount -t tmpfs tmpfs {self.directory}")
        self.pods = {}
        """By name, the latest `Pod`."""
        self.stopped_pods = set()
        """The names of the pods whose machines start no container."""
        self.max_unready_count = 0
        threading.Thread(target=self.watch_pods, daemon=True).start()

    def watch_pods(self):
        while True:
            for name, manifest in list_objects(f"{NAMESPACE_PATH}/pods").items():
                is_known = name in self.pods and self.pods[name].uid == manifest["metadata"]["uid"]
                if manifest["spec"].get("nodeName") and not is_known:
                    self.pods[name] = Pod(self, manifest)
                    threading.Thread(target=self.pods[name].run_container, daemon=True).start()
                elif is_known and "deletionTimestamp" in manifest["metadata"]:
                    self.pods[name].is_deleted = True
            self.max_unready_count = max(self.max_unready_count, len(self.pods) - self.count_ready_pods())
            time.sleep(0.1)

    def count_ready_pods(self):
        return sum(pod.is_ready and not pod.is_deleted for pod in list(self.pods.values()))


class Pod:
    def __init__(self, kubelet, manifest):
        self.kubelet, self.name, self.uid = kubelet, manifest["metadata"]["name"], manifest["metadata"]["uid"]
        self.spec, [self.container] = manifest["spec"], manifest["spec"]["containers"]
        self.process, self.start_count, self.is_ready, self.is_deleted = None, 0, False, False
        self.address = f"203.0.113.{len(list(kubelet.directory.iterdir())) + 1}"
        volumes = {volume["name"]: self.prepare_volume(volume) for volume in self.spec["volumes"]}
        self.mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in self.container["volumeMounts"]}

    def prepare_volume(self, volume):
        name = volume.get("persistentVolumeClaim", {}).get("claimName", f"{self.uid}-{volume['name']}")
        (directory := self.kubelet.directory / name).mkdir(exist_ok=True)
        if "secret" in volume:
            secret = list_objects(f"{NAMESPACE_PATH}/secrets")[volume["secret"]["secretName"]]
            for key, value in secret["data"].items():
                (directory / key).write_bytes(base64.b64decode(value))
            run_shell(f"mount --bind -o ro {directory} {directory}")
        return directory

    def report_status(self, is_ready):
        self.is_ready = is_ready
        conditions = [{"type": "Ready", "status": str(is_ready)}]
        status = {"phase": "Running", "podIP": self.address, "conditions": conditions}
        send_request("PATCH", f"{NAMESPACE_PATH}/pods/{self.name}/status", {"status": status})

    def send_probe(self, name):
        probe = self.container[name]
        request = probe["httpGet"]
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == request["port"])
        url = f"{request['scheme'].lower()}://127.0.0.1:{port}{request['path']}"
        try:
            with urllib.request.urlopen(url, context=TLS_CONTEXT, timeout=probe["timeoutSeconds"]):
                return True
        except OSError:
            return False

    def apply_probes(self):
        """Returns when the process has exited or must end."""
        active_probes, due_times, failure_counts = ["startupProbe"], Counter(), Counter()
        while self.process.poll() is None and not self.is_deleted:
            for name in [name for name in active_probes if due_times[name] <= time.monotonic()]:
                due_times[name] = time.monotonic() + self.container[name]["periodSeconds"]
                failure_counts[name] = 0 if self.send_probe(name) else failure_counts[name] + 1
                has_failed = failure_counts[name] >= self.container[name]["failureThreshold"]
                if name == "readinessProbe":
                    if has_failed if self.is_ready else not failure_counts[name]:
                        self.report_status(not self.is_ready)
                elif has_failed:
                    return
                elif name == "startupProbe" and not failure_counts[name]:
                    active_probes = ["readinessProbe", "livenessProbe"]
            time.sleep(0.05)

    def run_container(self):
        command = self.container["command"]
        for mount_path, directory in self.mounts.items():
            command = [argument.replace(mount_path, str(directory)) for argument in command]
        launcher = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /dev/shm; exec "$@"', self.mounts["/dev/shm"]]
        environment = {"PATH": f"{Path(BINARY).parent}:{os.defpath}", "MOEFED_LOG": "error"}
        while not self.is_deleted:
            self.report_status(False)
            if self.name not in self.kubelet.stopped_pods:
                self.start_count += 1
                self.process = subprocess.Popen([*launcher, *command], env=environment)
                self.apply_probes()
                self.process.terminate()
                self.process.wait(self.spec["terminationGracePeriodSeconds"])
            time.sleep(0.2)
        options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}}
        send_request("DELETE", f"{NAMESPACE_PATH}/pods/{self.name}", options)
