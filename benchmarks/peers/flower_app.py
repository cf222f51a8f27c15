"""The Flower strategy and client.

Usage: python -m peers.flower_app ENCODING (server | site SITE_INDEX PORT)
"""

import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from flwr.client import Client, start_client
from flwr.common import Code, FitIns, FitRes, GetPropertiesIns, GetPropertiesRes, Parameters, Status
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.client_proxy import ClientProxy
from flwr.server.strategy import FedAvg

from peers.encodings import ENCODINGS, Encoding, Tensor
from peers.harness import SERVER_PORT
from peers.workload import WeightedSum, Workload, load_run_workload, record_publication, save_model

STATUS_OK = Status(Code.OK, "")
CODEC_THREAD_COUNT = 8


def decode_tensors(
    workload: Workload, encoding: Encoding, keys: Iterable[str], parameters: Parameters
) -> dict[str, Tensor]:
    pairs = zip(sorted(keys), parameters.tensors, strict=True)
    return {key: encoding.decode_tensor(encoded, workload.get_tensor_bytes(key) // 4) for key, encoded in pairs}


class SparseClient(Client):
    def __init__(self, workload: Workload, encoding: Encoding, site_index: int) -> None:
        self.workload, self.encoding, self.site_index = workload, encoding, site_index
        self.deltas = {number: workload.generate_submission(number, site_index) for number in workload.round_numbers}

    def get_properties(self, ins: GetPropertiesIns) -> GetPropertiesRes:
        return GetPropertiesRes(STATUS_OK, {"site_index": self.site_index})

    def fit(self, ins: FitIns) -> FitRes:
        round_number = int(ins.config["round"])
        token_counts, deltas = self.workload.token_counts[round_number, self.site_index], self.deltas[round_number]
        decode_tensors(self.workload, self.encoding, token_counts, ins.parameters)
        tensors = [self.encoding.encode_tensor(deltas.pop(key)) for key in sorted(token_counts)]
        return FitRes(STATUS_OK, Parameters(tensors, ""), 1, dict(token_counts))


class SparseStrategy(FedAvg):
    def __init__(self, workload: Workload, encoding: Encoding) -> None:
        super().__init__(fraction_evaluate=0.0, initial_parameters=Parameters([], ""))
        self.workload, self.encoding, self.executor = workload, encoding, ThreadPoolExecutor(CODEC_THREAD_COUNT)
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
        encoded_tensors = self.executor.map(self.encoding.encode_tensor, self.model.values())
        encoded_model = dict(zip(self.model, encoded_tensors, strict=True))

        def create_instruction(site_index: int) -> FitIns:
            tensors = [encoded_model[key] for key in sorted(self.workload.token_counts[server_round, site_index])]
            return FitIns(Parameters(tensors, ""), {"round": server_round})

        return [(proxy, create_instruction(site_index)) for site_index, proxy in self.proxies.items()]

    def aggregate_fit(
        self, server_round: int, results: list[tuple[ClientProxy, FitRes]], failures: list[Any]
    ) -> tuple[None, dict[str, Any]]:
        def decode_result(result: FitRes) -> tuple[dict[str, Tensor], dict[str, int]]:
            return decode_tensors(self.workload, self.encoding, result.metrics, result.parameters), result.metrics

        weighted_sum = WeightedSum()
        for deltas, token_counts in self.executor.map(decode_result, (result for _, result in results)):
            weighted_sum.add_submission(deltas, token_counts)
        weighted_sum.apply_mean(self.model)
        record_publication(weighted_sum.submission_count)
        return None, {}


def run_server(workload: Workload, encoding: Encoding) -> None:
    strategy = SparseStrategy(workload, encoding)
    server = Server(client_manager=SimpleClientManager(), strategy=strategy)
    # The default pool has at most 32 threads, so further sites would wait for a slow link.
    server.set_max_workers(workload.site_count)
    config = ServerConfig(num_rounds=len(workload.round_numbers))
    start_server(server_address=f"127.0.0.1:{SERVER_PORT}", server=server, config=config)
    save_model(strategy.model)


if __name__ == "__main__":
    if sys.argv[2] == "server":
        run_server(load_run_workload(), ENCODINGS[sys.argv[1]])
    else:
        client = SparseClient(load_run_workload(), ENCODINGS[sys.argv[1]], int(sys.argv[3]))
        start_client(server_address=f"127.0.0.1:{sys.argv[4]}", client=client, insecure=True)
