"""Kubernetes' own etcd, API server, controller manager and scheduler, on the test's loopback interface."""

import json
import os
import ssl
import subprocess
import urllib.error
import urllib.request

from system.harness import create_directory, run_shell, wait_until

SERVER_URL = "https://127.0.0.1:6443"
CONTROLLERS = "statefulset,disruption,endpointslice,serviceaccount,persistentvolume-binder,pvc-protection"
TLS_CONTEXT = ssl._create_unverified_context()


def start_control_plane():
    """Also sets KUBECONFIG. The processes end with the test's PID namespace."""
    directory = create_directory()
    run_shell(f"openssl genrsa -out {directory}/accounts.key 2048")
    (directory / "tokens.csv").write_text("test-token,admin,admin,system:masters\n")
    config = {
        "clusters": [{"name": "test", "cluster": {"server": SERVER_URL, "insecure-skip-tls-verify": True}}],
        "users": [{"name": "test", "user": {"token": "test-token"}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }
    (directory / "config").write_text(json.dumps({"apiVersion": "v1", "kind": "Config", **config}))
    os.environ.update(KUBECONFIG=str(directory / "config"), HOME=str(directory))

    def start_program(command):
        with (directory / f"{command.split()[0]}.log").open("w") as log:
            subprocess.Popen(command.split(), cwd=directory, stdout=log, stderr=log)

    def is_server_ready():
        try:
            return send_request("GET", "/api/v1/namespaces/default")[0] == 200
        except OSError:
            return False

    start_program("etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379")
    # The server refuses to advertise a loopback address. Nothing uses the advertised one.
    start_program(
        "kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 127.0.0.1 --advertise-address 192.0.2.1 "
        "--endpoint-reconciler-type none --cert-dir . --token-auth-file tokens.csv --service-account-issuer test "
        "--service-account-key-file accounts.key --service-account-signing-key-file accounts.key "
        "--service-cluster-ip-range 198.51.100.0/24 --disable-admission-plugins TaintNodesByCondition"
    )
    wait_until(is_server_ready, 120)
    options = "--kubeconfig config --leader-elect=false --secure-port 0"
    start_program(f"kube-controller-manager {options} --controllers {CONTROLLERS}")
    start_program(f"kube-scheduler {options}")


def send_request(method, path, body=None):
    """Returns the HTTP status and the JSON response."""
    content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": "Bearer test-token", "Content-Type": content_type}
    request = urllib.request.Request(SERVER_URL + path, body and json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.urlopen(request, context=TLS_CONTEXT, timeout=30) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def create_object(path, name, labels=None, **fields):
    status, response = send_request("POST", path, {"metadata": {"name": name, "labels": labels}, **fields})
    assert status == 201, response


def list_objects(path):
    return {item["metadata"]["name"]: item for item in send_request("GET", path)[1]["items"]}


def add_machine(name, zone):
    """Registers a machine, and a local volume on it."""
    labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
    create_object("/api/v1/nodes", name, labels, status={"allocatable": {"cpu": 32, "memory": "128Gi", "pods": 10}})
    term = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": [name]}]}
    volume = {
        "capacity": {"storage": "1Ti"},
        "accessModes": ["ReadWriteOnce"],
        "storageClassName": "local",
        "local": {"path": "/unused"},
        "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
    }
    create_object("/api/v1/persistentvolumes", name, spec=volume)
