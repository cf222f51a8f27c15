"""Named studies of an `ApiCluster`, through its independent HTTP client."""

import copy
import tomllib

from system.harness.api_cluster import ApiCluster
from system.harness.wire import GATE


class StudyApi(ApiCluster):
    """The methods of `ApiCluster` for one named study. It shares the cluster's nodes and tokens."""

    def __init__(self, cluster, name, *options, seed=1):
        """Runs `moefed study create` with `options`, for a model of the cluster's shape with other values."""
        self.__dict__, self.name, self.acknowledged = copy.copy(cluster.__dict__), name, {}
        self.initial_weights = {group: self.generate_values(seed, group) for group in range(GATE, self.expert_count)}
        self.write_tensors(model_path := self.directory / f"{name}.safetensors", self.initial_weights)
        study = cluster.request_json("study", "create", name, "--model", model_path, "--round-duration=1h", *options)
        self.cluster_id = f"{cluster.cluster_id}/{name}/{study['id']}"

    def send_request(self, node, method, path, *arguments, **options):
        return super().send_request(node, method, format_study_path(self.name, path), *arguments, **options)

    def run_command(self, *arguments, **options):
        return super().run_command(*arguments, "--study", self.name, **options)


def format_study_path(name, path):
    """A path that already names a study is unchanged, because `ApiCluster.send_request` repeats itself."""
    return path if path.startswith("/v1/studies/") else path.replace("/v1/", f"/v1/studies/{name}/", 1)


def write_site_list(cluster, *sites):
    """Returns the option that selects `sites`."""
    path = cluster.directory / f"{'-'.join(sites)}.csv"
    path.write_text("\n".join(["site", *sites, ""]))
    return f"--sites={path}"


def add_study_operator(cluster, name):
    cluster.request_json("account", "add", name, "--role", "study_operator")
    cluster.tokens[name] = tomllib.loads((cluster.directory / f"accounts/{name}.toml").read_text())["operator_token"]
