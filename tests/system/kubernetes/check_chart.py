"""The chart and the scripts of deploy/helm, as docs/kubernetes.md uses them. Run it with scripts/check-helm-chart."""

import subprocess
import time

import pytest
from safetensors.numpy import save_file

from system.harness import PROJECT_DIRECTORY, create_constant_tensors, run_command, run_shell, wait_until
from system.kubernetes.control_plane import add_machine, create_object, list_objects, send_request, start_control_plane
from system.kubernetes.kubelet import NAMESPACE_PATH, Kubelet

HELM_DIRECTORY = PROJECT_DIRECTORY / "deploy/helm"
BUDGETS_PATH = "/apis/policy/v1/namespaces/moefed/poddisruptionbudgets"
ZONES = ["north", "south", "west"]


class Installation:
    """Six machines in three zones, and the chart in a namespace that enforces the restricted Pod Security Standard."""

    def __init__(self, directory, node_count):
        self.directory, self.node_count = directory, node_count
        start_control_plane()
        create_object("/api/v1/namespaces", "moefed", {"pod-security.kubernetes.io/enforce": "restricted"})
        storage_class = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        create_object("/apis/storage.k8s.io/v1/storageclasses", "local", **storage_class)
        for index in range(6):
            add_machine(f"{ZONES[index % 3]}-{index}", ZONES[index % 3])
        hosts = "".join(f"127.0.0.1 node-{index}.moefed.svc node-{index}-api.moefed.svc\n" for index in range(6))
        (directory / "hosts").write_text(f"127.0.0.1 localhost\n{hosts}")
        run_shell(f"mount --bind {directory}/hosts /etc/hosts")
        self.kubelet = Kubelet()
        self.provision_nodes()
        self.apply_chart("moefed:1")
        wait_until(lambda: sum(pod.send_probe("livenessProbe") for pod in self.list_pods()) == node_count, 60)

    def list_pods(self):
        return [pod for _, pod in sorted(self.kubelet.pods.copy().items())]

    def run_command(self, *arguments):
        return run_command("--json", *arguments, directory=self.directory, check=True).json

    def provision_nodes(self):
        text = 'format = 1\npublic_address = "moefed.example:443"\n'
        for index in range(self.node_count):
            # The pods share the test's network namespace, so their ports differ.
            text += (
                f'[[nodes]]\nname = "node-{index}"\nzone = "{ZONES[index % 3]}"\n'
                f'api_address = "node-{index}-api.moefed.svc:{7000 + index}"\n'
                f'peer_address = "node-{index}.moefed.svc:{7100 + index}"\n'
            )
        (self.directory / "cluster.toml").write_text(text)
        self.run_command("cluster", "provision", "--description", "cluster.toml")
        run_shell(f"{HELM_DIRECTORY}/apply-secrets {self.directory} --namespace moefed")

    def apply_chart(self, image):
        values = f"--set-file description={self.directory}/cluster.toml --set image={image},storage.className=local"
        run_shell(f"helm upgrade --install moefed {HELM_DIRECTORY}/moefed --namespace moefed {values}")

    def initialize_cluster(self):
        save_file(create_constant_tensors(0.0), self.directory / "model.safetensors")
        self.run_command("cluster", "init", "--model", "model.safetensors")
        self.wait_until_ready()

    def wait_for_budget(self, healthy_count):
        def is_current():
            status = list_objects(BUDGETS_PATH)["moefed"]["status"]
            return status["currentHealthy"] == self.kubelet.count_ready_pods() == healthy_count

        wait_until(is_current, 90)

    def wait_until_ready(self):
        self.wait_for_budget(self.node_count)


def count_ready_endpoints(service):
    slices = list_objects("/apis/discovery.k8s.io/v1/namespaces/moefed/endpointslices").values()
    slices = [it for it in slices if it["metadata"]["labels"]["kubernetes.io/service-name"] == service]
    return sum(endpoint["conditions"]["ready"] for it in slices for endpoint in it["endpoints"] or [])


def can_evict(pod):
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
    status, response = send_request("POST", f"{NAMESPACE_PATH}/pods/{pod.name}/eviction?dryRun=All", eviction)
    assert status in (201, 429), response
    return status == 201


def test_first_start_simultaneous_restart_and_another_node(tmp_path):
    installation = Installation(tmp_path, node_count=5)
    machines = [pod.spec["nodeName"] for pod in installation.list_pods()]
    assert len(set(machines)) == 5 and [name.partition("-")[0] for name in machines] == (2 * ZONES)[:5]
    services = [f"node-{index}{suffix}" for index in range(5) for suffix in ("", "-api")]
    wait_until(lambda: all(map(count_ready_endpoints, services)), 30)
    assert not any(pod.send_probe("startupProbe") for pod in installation.list_pods())
    assert count_ready_endpoints("moefed") == 0
    installation.initialize_cluster()
    wait_until(lambda: count_ready_endpoints("moefed") == 5, 30)
    assert all(pod.start_count == 1 for pod in installation.list_pods())

    installation.run_command("account", "rotate-token", "operator")
    former_pods = installation.list_pods()
    wait_until(lambda: all((pod.mounts["/var/lib/moefed"] / "bootstrap-tokens.json").exists() for pod in former_pods))
    run_shell("kubectl delete pods --all --namespace moefed")
    wait_until(lambda: not set(former_pods) & set(installation.list_pods()), 60)
    installation.wait_until_ready()
    assert installation.run_command("status")["ledger_leader"]

    former_pods, installation.node_count = installation.list_pods(), 6
    installation.provision_nodes()
    installation.apply_chart("moefed:1")
    installation.run_command("cluster", "add-node", "node-5")
    installation.wait_until_ready()
    run_shell(f"{HELM_DIRECTORY}/restart-nodes moefed --namespace moefed")
    assert installation.list_pods()[:5] == former_pods


def test_update_stops_one_node_at_a_time_and_none_beside_a_failed_one(tmp_path):
    installation = Installation(tmp_path, node_count=3)
    installation.initialize_cluster()
    failed_pod, *other_pods = installation.list_pods()
    wait_until(lambda: all(map(can_evict, installation.list_pods())))
    installation.kubelet.stopped_pods.add(failed_pod.name)
    failed_pod.process.kill()
    installation.wait_for_budget(2)
    assert not any(map(can_evict, other_pods))

    # Only the boot record lets a voter resume beside a dead one.
    other_pods[0].process.kill()
    wait_until(lambda: other_pods[0].start_count == 2 and other_pods[0].send_probe("readinessProbe"), 60)

    installation.apply_chart("moefed:2")
    update = subprocess.Popen([HELM_DIRECTORY / "restart-nodes", "moefed", "--namespace", "moefed"])
    installation.wait_for_budget(2)
    installation.kubelet.max_unready_count = 0
    time.sleep(3)
    assert update.poll() is None and installation.list_pods()[1:] == other_pods
    installation.kubelet.stopped_pods.clear()
    assert update.wait(120) == 0
    assert [pod.container["image"] for pod in installation.list_pods()] == ["moefed:2"] * 3
    assert installation.kubelet.max_unready_count == 1
    assert all(node["ready"] for node in installation.run_command("status")["nodes"])


def test_example_renders_and_a_description_for_other_machines_is_refused():
    command = (
        f"helm template moefed {HELM_DIRECTORY}/moefed --namespace moefed --set image=moefed --set-file description="
    )
    assert run_shell(f"{command}{HELM_DIRECTORY}/cluster.toml").count("kind: StatefulSet") == 3
    with pytest.raises(subprocess.CalledProcessError) as error:
        run_shell(f"{command}{PROJECT_DIRECTORY}/deploy/cluster.toml")
    assert "expected the host node-0.moefed.svc" in error.value.stderr
