"""The NVIDIA FLARE controller and executor. The controller adds each submission as it arrives."""

import threading
import time
from typing import Any

from nvflare.apis.controller_spec import Task
from nvflare.apis.dxo import DXO, DataKind, from_shareable
from nvflare.apis.executor import Executor
from nvflare.apis.impl.controller import Controller
from nvflare.app_common.decomposers import numpy_decomposers

from peers.encodings import Tensor
from peers.workload import WeightedSum, Workload, load_run_workload, record_publication, save_model

PREPARE_TASK = "prepare"


class SparseController(Controller):
    def __init__(self) -> None:
        super().__init__(task_check_period=0.05)

    def start_controller(self, fl_ctx: Any) -> None:
        numpy_decomposers.register()

    def stop_controller(self, fl_ctx: Any) -> None:
        """There is nothing to release."""

    def run_round(self, workload: Workload, model: dict[str, Tensor], round_number: int, fl_ctx: Any) -> None:
        weighted_sum, lock = WeightedSum(), threading.Lock()

        def add_result(client_task: Any, fl_ctx: Any) -> None:
            submission = from_shareable(client_task.result)
            with lock:
                weighted_sum.add_submission(submission.data, submission.meta["token_counts"])
            client_task.result = None

        for site_index in range(workload.site_count):
            tensors = {key: model[key] for key in workload.token_counts[round_number, site_index]}
            data = DXO(DataKind.WEIGHTS, tensors, {"round": round_number}).to_shareable()
            self.broadcast(Task("train", data, result_received_cb=add_result), fl_ctx, [f"site-{site_index}"])
        while weighted_sum.submission_count < workload.site_count and self.get_num_standing_tasks():
            time.sleep(0.01)
        with lock:
            weighted_sum.apply_mean(model)
        record_publication(weighted_sum.submission_count)

    def control_flow(self, abort_signal: Any, fl_ctx: Any) -> None:
        workload = load_run_workload()
        model = workload.generate_initial_model()
        # Untimed: it ends when every site's job process is running and has generated its deltas.
        prepare_task = Task(PREPARE_TASK, DXO(DataKind.COLLECTION, {}).to_shareable())
        self.broadcast_and_wait(prepare_task, fl_ctx, min_responses=workload.site_count, abort_signal=abort_signal)
        record_publication(0)
        for round_number in workload.round_numbers:
            self.run_round(workload, model, round_number, fl_ctx)
        save_model(model)


class SparseExecutor(Executor):
    def __init__(self) -> None:
        super().__init__()
        numpy_decomposers.register()
        self.workload = load_run_workload()
        self.deltas: dict[int, dict[str, Tensor]] = {}

    def execute(self, task_name: str, shareable: Any, fl_ctx: Any, abort_signal: Any) -> Any:
        workload, site_index = self.workload, int(fl_ctx.get_identity_name().removeprefix("site-"))
        if task_name == PREPARE_TASK:
            self.deltas = {
                number: workload.generate_submission(number, site_index) for number in workload.round_numbers
            }
            return DXO(DataKind.COLLECTION, {}).to_shareable()
        task = from_shareable(shareable)
        key = (task.meta["round"], site_index)
        assert sum(tensor.nbytes for tensor in task.data.values()) == workload.count_submission_bytes(*key)
        metadata = {"token_counts": workload.token_counts[key]}
        return DXO(DataKind.WEIGHT_DIFF, self.deltas.pop(key[0]), metadata).to_shareable()
