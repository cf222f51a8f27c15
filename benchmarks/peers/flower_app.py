"""The Flower strategy and client.

Usage: python -m peers.flower_app server | site SITE_INDEX PORT
"""

import sys
from collections.abc import Iterable
from typing import Any

import numpy as np
from flwr.client import Client, start_client
from flwr.common import Code, FitIns, FitRes, GetPropertiesIns, GetPropertiesRes, Parameters, Status
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg

from peers.harness import SERVER_PORT
from peers.workload import Tensor, WeightedSum, Workload, load_run_workload, record_publication, save_model

STATUS_OK = Status(Code.OK, "")


def encode_tensors(tensors: Iterable[Tensor]) -> Parameters:
    return Parameters([tensor.tobytes() for tensor in tensors], "float32")


class SparseClient(Client):
    def __init__(self, workload: Workload, site_index: int) -> None:
        self.workload, self.site_index = workload, site_index
        self.deltas: dict[int, Parameters] = {}
        for round_number in workload.round_numbers:
            deltas = workload.generate_submission(round_number, site_index)
            self.deltas[round_number] = encode_tensors(deltas[key] for key in sorted(deltas))

    def get_properties(self, ins: GetPropertiesIns) -> GetPropertiesRes:
        return GetPropertiesRes(STATUS_OK, {"site_index": self.site_index})

    def fit(self, ins: FitIns) -> FitRes:
        key = (int(ins.config["round"]), self.site_index)
        assert sum(map(len, ins.parameters.tensors)) == self.workload.count_submission_bytes(*key)
        return FitRes(STATUS_OK, self.deltas.pop(key[0]), 1, dict(self.workload.token_counts[key]))


class SparseStrategy(FedAvg):
    def __init__(self, workload: Workload) -> None:
        super().__init__(fraction_evaluate=0.0, initial_parameters=Parameters([], "float32"))
        self.workload = workload
        self.model = workload.generate_initial_model()
        self.proxies: dict[int, ClientProxy] = {}

    def configure_fit(
        self, server_round: int, parameters: Parameters, client_manager: Any
    ) -> list[tuple[ClientProxy, FitIns]]:
        if not self.proxies:
            client_manager.wait_for(self.workload.site_count)
            for proxy in client_manager.all().values():
                self.proxies[proxy.get_properties(GetPropertiesIns({}), None, 0).properties["site_index"]] = proxy
            record_publication(0)
        encoded_model = {key: tensor.tobytes() for key, tensor in self.model.items()}

        def create_instruction(site_index: int) -> FitIns:
            tensors = [encoded_model[key] for key in self.workload.token_counts[server_round, site_index]]
            return FitIns(Parameters(tensors, "float32"), {"round": server_round})

        return [(proxy, create_instruction(site_index)) for site_index, proxy in self.proxies.items()]

    def aggregate_fit(
        self, server_round: int, results: list[tuple[ClientProxy, FitRes]], failures: list[Any]
    ) -> tuple[None, dict[str, Any]]:
        weighted_sum = WeightedSum()
        for _, result in results:
            token_counts = {key: int(result.metrics[key]) for key in sorted(result.metrics)}
            deltas = (np.frombuffer(tensor, np.float32) for tensor in result.parameters.tensors)
            weighted_sum.add_submission(dict(zip(token_counts, deltas, strict=True)), token_counts)
        weighted_sum.apply_mean(self.model)
        record_publication(weighted_sum.submission_count)
        return None, {}


def run_server(workload: Workload) -> None:
    strategy = SparseStrategy(workload)
    server = Server(client_manager=SimpleClientManager(), strategy=strategy)
    # The default pool has at most 32 threads, so further sites would wait for a slow link.
    server.set_max_workers(workload.site_count)
    config = ServerConfig(num_rounds=len(workload.round_numbers))
    start_server(server_address=f"127.0.0.1:{SERVER_PORT}", server=server, config=config)
    save_model(strategy.model)


if __name__ == "__main__":
    if sys.argv[1] == "server":
        run_server(load_run_workload())
    else:
        client = SparseClient(load_run_workload(), int(sys.argv[2]))
        start_client(server_address=f"127.0.0.1:{sys.argv[3]}", client=client, insecure=True)
