"""Several processes as one site, with gloo on the CPU. The reference is one process with every rank's data."""

import multiprocessing
import os
import subprocess
import time
from collections import Counter
from datetime import timedelta
from types import SimpleNamespace

import pytest
import torch
import transformers
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel

import moefed.torch
import moefed.torch.trainer
from moefed.testing import find_binary
from moefed.torch.model.computed_buffers import restore_computed_buffers
from moefed.torch.model.ranks import FIRST_TRANSFER_BYTES, RankGroup
from plain_model import TIMEOUT_SECONDS, create_batch, create_plain_model, export_tensors, run_training_step
from test_adapters import CASES, add_adapters
from test_callbacks import ROWS, RecordingModule, run_default_lightning, run_default_trainer
from test_floors import publish_deltas
from test_tensor_floors import Classifier
from test_transformers import create_model as create_language_model

multiprocessing.set_forkserver_preload(
    ["moefed.torch", "peft", "pytest", "torch.distributed.fsdp", "transformers.models.qwen3_moe.modeling_qwen3_moe"]
)


def run_rank(rank, rank_count, function, directory, arguments):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.set_num_threads(1)
    timeout = timedelta(seconds=TIMEOUT_SECONDS)
    distributed.init_process_group("gloo", f"file://{directory}/store", timeout, rank_count, rank)
    kits = sorted(directory.glob("sites/*.toml"))
    function(SimpleNamespace(rank=rank, rank_count=rank_count, kits=kits, directory=directory), *arguments)
    distributed.barrier()
    distributed.destroy_process_group()


def run_ranks(rank_count, function, cluster, *arguments):
    arguments = (rank_count, function, cluster.directory, arguments)
    processes = torch.multiprocessing.start_processes(run_rank, arguments, rank_count, False, True, "forkserver")
    deadline = time.monotonic() + 4 * TIMEOUT_SECONDS
    while not processes.join(1):
        assert time.monotonic() < deadline, "the ranks did not finish"


def close_round(job):
    if job.rank == 0:
        subprocess.run([find_binary(), "round", "close", f"--config={job.directory}/admin.toml"], check=True)


def compute_loss(model, case, rank):
    if case == "modules":
        return (model(*create_batch([0, 1, 2, 3, 4, 5, *[rank] * 3])) - rank).square().mean()
    token_ids = torch.randint(2, 48, (4, 16), generator=torch.Generator().manual_seed(rank))
    return model(input_ids=token_ids, labels=token_ids).loss


def run_step(model, case, ranks):
    model.zero_grad()
    (sum(compute_loss(model, case, rank) for rank in ranks) / len(ranks)).backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()


def distribute_model(model, strategy):
    if strategy == "ddp":
        return DistributedDataParallel(model)
    mesh = init_device_mesh("cpu", (distributed.get_world_size(),))
    for name, module in list(model.named_modules()):
        if name.endswith(("experts.1", "layers.0", "stem")):
            fully_shard(module, mesh=mesh)
    return fully_shard(model, mesh=mesh)


def train_and_compare(job, case, strategy, timing, has_adapters):
    create_model, _, targets, _ = CASES[case]
    reference, model = create_model(0), create_model(job.rank + 1)
    if has_adapters:
        reference, model = add_adapters(reference, targets), add_adapters(model, targets)
    if timing == "before_site":
        model = distribute_model(model, strategy)
    with moefed.torch.Site(job.kits[0], model) as site:
        for training_round in site.iterate_rounds(1 if has_adapters else 2):
            if timing == "in_round" and training_round.base_version == 0:
                model = distribute_model(model, strategy)
            for _ in range(2):
                assert training_round.has_time_left()
                run_step(model, case, [job.rank])
                run_step(reference, case, range(job.rank_count))
            with torch.no_grad():
                compute_loss(model, case, 0)
            tokens = Counter(training_round.submit().selection.tokens)
            if case == "modules":
                assert tokens == {expert: 2 * (job.rank_count + 3 * (expert < job.rank_count)) for expert in range(6)}
            else:
                assert tokens.total() == 2 * job.rank_count * (2 * 2 * 4 * 15)
            close_round(job)
            run_step(model, case, [job.rank])  # The next load must replace this on every rank.
        site.load_latest()
    with torch.no_grad():
        torch.testing.assert_close(compute_loss(model, case, 0), compute_loss(reference, case, 0))
    if job.rank == 0:
        torch.save((reference.merge_and_unload() if has_adapters else reference).state_dict(), job.directory / "state")


@pytest.mark.parametrize(
    ("rank_count", "case", "strategy", "timing", "has_adapters"),
    [
        (2, "modules", "ddp", "before_site", False),
        (3, "modules", "fsdp", "before_site", False),
        (2, "fused", "ddp", "in_round", True),
        (3, "fused", "fsdp", "in_round", False),
        (2, "fused", "fsdp", "before_site", True),
    ],
)
def test_ranks_publish_what_one_process_trains(start_cluster, rank_count, case, strategy, timing, has_adapters):
    preset = "default" if case == "modules" else "fused"
    cluster = start_cluster(CASES[case][0](0), f"--preset={preset}", "--backbone=shared")
    run_ranks(rank_count, train_and_compare, cluster, case, strategy, timing, has_adapters)
    published = export_tensors(cluster, 1 if has_adapters else 2)
    torch.testing.assert_close(published, torch.load(cluster.directory / "state"), rtol=0, atol=1e-5)


def train_until_the_round_closes(job):
    model = DistributedDataParallel(create_plain_model(1))
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round, step_count = next(site.iterate_rounds()), 0
        training_round.load_experts()
        if job.rank == 0:
            with moefed.Site(job.kits[1]) as other_site:
                other_site.submit(0, other_site.sync().read_weights([0]), {0: 1})
        close_round(job)
        while training_round.has_time_left(background=True):
            run_step(model, "modules", [job.rank])
            time.sleep(0.05 * job.rank)
            step_count += 1
        assert training_round.get_token_counts()[5] == 2 * step_count
        assert training_round.submit_in_background().wait().status == "deferred"


def test_every_rank_stops_after_the_same_step(cluster):
    run_ranks(2, train_until_the_round_closes, cluster)


def open_sites_on_some_ranks(job):
    model, own_group = create_plain_model(1), distributed.new_subgroups(1)[0]
    for rank in range(2):
        if job.rank == rank:
            with pytest.raises(moefed.InvalidInputError, match=rf"ranks \[{1 - rank}\] did not open.*process_group"):
                moefed.torch.Site(job.kits[0], model, timeout_seconds=0.2)
        distributed.barrier()
    with pytest.raises(moefed.InvalidInputError, match="their files at config_path differ"):
        moefed.torch.Site(job.kits[job.rank], model)
    with pytest.raises(moefed.ModelMismatchError, match=r"sharded over ranks \[0, 1\]"):
        moefed.torch.Site(job.kits[job.rank], distribute_model(create_plain_model(1), "fsdp"), process_group=own_group)
    with moefed.torch.Site(job.kits[job.rank], model, process_group=own_group) as site:
        for training_round in site.iterate_rounds(1):
            run_training_step(model, [job.rank])
            assert training_round.submit().selection.tokens == {job.rank: 1}


def test_site_on_some_ranks_needs_their_process_group(cluster):
    run_ranks(2, open_sites_on_some_ranks, cluster)


def make_mistakes(job):
    with pytest.raises(moefed.ModelMismatchError, match="does not fit"):
        moefed.torch.Site(job.kits[0], create_plain_model(1, hidden_width=16 + job.rank))
    model = create_plain_model(1)
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        with pytest.raises(moefed.InvalidInputError, match="no expert has tokens"):
            training_round.submit()
        with pytest.raises(moefed.InvalidInputError, match="0: 'get_token_counts', 1: 'has_time_left'"):
            [training_round.get_token_counts, training_round.has_time_left][job.rank]()
        run_step(model, "modules", [job.rank])
        with pytest.raises(moefed.ModelMismatchError, match="differs between ranks 0 and 1"):
            training_round.submit()
        if job.rank == 0:
            with pytest.raises(moefed.MoefedError, match="another rank of this site exited, closed its Site"):
                training_round.has_time_left()
            assert site.client.list_receipts() == []


def test_errors_reach_every_rank_and_nothing_is_sent(cluster):
    run_ranks(2, make_mistakes, cluster)


def train_overlapping_patients(job):
    model = DistributedDataParallel(create_plain_model(1))
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records([*range(job.rank, 80, 2), *range(40)])
        run_training_step(model, [0] * 40 + [1] * 40)
        receipt = training_round.submit()
    assert (receipt.selection.tokens, receipt.withheld_experts) == ({0: 80}, {1: "40 of 64 records"})


def test_ranks_unite_their_records_for_the_privacy_floors(start_cluster):
    run_ranks(2, train_overlapping_patients, start_cluster(create_plain_model(0), has_floors=True))


def train_with_tensor_parallelism(job, shape):
    model, mesh = create_plain_model(1), init_device_mesh("cpu", shape, mesh_dim_names=("data", "tensor"))
    for expert in model.experts if shape[1] > 1 else ():
        parallelize_module(expert, mesh["tensor"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
    if shape[0] > 1:
        fully_shard(model, mesh=mesh["data"], mp_policy=MixedPrecisionPolicy(torch.bfloat16))
    dataset = torch.utils.data.TensorDataset(*create_batch([0] * 100 + [1, 2, 3, 4, 5] * 20))
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        model(*next(training_round.iterate_batches(dataset, range(200), batch_size=200 // shape[0]))).mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        receipt = training_round.submit()
        assert (receipt.selection.tokens, receipt.withheld_experts[1]) == ({0: 100}, "20 of 64 records")
        close_round(job)
        if shape[1] > 1:
            assert site.description.replica_ranks == mesh["tensor"].mesh.tolist()
            training_round, (tokens, choices) = next(site.iterate_rounds()), dataset.tensors
            training_round.add_records(range(200))
            model(tokens + job.rank, choices).mean().backward()
            with pytest.raises(moefed.ModelMismatchError, match="replica_ranks="):
                training_round.submit()


@pytest.mark.parametrize("shape", [(1, 2), (2, 1), (2, 2)])
def test_ranks_that_share_a_batch_count_it_once(start_cluster, shape):
    cluster = start_cluster(create_plain_model(0), has_floors=True)
    run_ranks(shape[0] * shape[1], train_with_tensor_parallelism, cluster, shape)


def run_own_loop(module, training_round, directory):
    model, ids = DistributedDataParallel(module), [row["mrn"] for row in ROWS]
    for batch in training_round.iterate_batches(ROWS, ids, batch_size=16):
        model.zero_grad()
        model(batch["row"])["loss"].backward()
        torch.optim.SGD(model.parameters()).step()


def train_one_pass_in_two_rounds(job, run_loop):
    variables = {"RANK": job.rank, "LOCAL_RANK": job.rank, "WORLD_SIZE": 2, "LOCAL_WORLD_SIZE": 2, "OMP_NUM_THREADS": 1}
    os.environ.update({name: str(value) for name, value in variables.items()})
    module, rank_rows = RecordingModule(), [None, None]
    with moefed.torch.Site(job.kits[0], module.model) as site:
        for row_limit, training_round in zip((64, 160), site.iterate_rounds(2), strict=True):
            training_round.has_time_left = lambda row_limit=row_limit, **_: len(module.rows) < row_limit
            run_loop(module, training_round, str(job.directory))
            assert training_round.submit().status == "accepted"
            close_round(job)
    distributed.all_gather_object(rank_rows, module.rows)
    assert sorted(rank_rows[0] + rank_rows[1]) == list(range(len(ROWS)))


@pytest.mark.parametrize("run_loop", [run_own_loop, run_default_trainer, run_default_lightning])
def test_ranks_share_one_pass_over_the_sites_rows(start_cluster, run_loop):
    run_ranks(2, train_one_pass_in_two_rounds, start_cluster(create_plain_model(0), has_floors=True), run_loop)


def close_site_with_live_workers(job, closing_rank):
    multiprocessing.current_process().daemon = False
    loader = torch.utils.data.DataLoader(
        range(8), num_workers=1, persistent_workers=True, multiprocessing_context="fork"
    )
    with moefed.torch.Site(job.kits[0], create_plain_model(0)) as site:
        training_round = next(site.iterate_rounds())
        next(iter(loader))
        if job.rank != closing_rank:
            with pytest.raises(moefed.MoefedError, match="closed its Site"):
                training_round.has_time_left()
    distributed.barrier()


@pytest.mark.parametrize("closing_rank", [0, 1])
def test_closed_rank_ends_the_others_calls_while_its_forked_workers_live(cluster, closing_rank):
    run_ranks(3, close_site_with_live_workers, cluster, closing_rank)


def fail_operation_with_live_workers(job, failing_rank):
    def create_result():
        if job.rank == failing_rank:
            raise MemoryError
        return bytes(2 * FIRST_TRANSFER_BYTES)

    multiprocessing.current_process().daemon = False
    ranks = RankGroup()
    run_operation = ranks.register_operation(create_result)
    loader = torch.utils.data.DataLoader(
        range(8), num_workers=1, persistent_workers=True, multiprocessing_context="fork"
    )
    next(iter(loader))
    with pytest.raises(MemoryError if job.rank == failing_rank else moefed.MoefedError):
        ranks.run_call("run_operation", run_operation)
    distributed.barrier()


@pytest.mark.parametrize("failing_rank", [0, 1])
def test_failed_operation_ends_the_others_calls_while_forked_workers_live(cluster, failing_rank):
    run_ranks(3, fail_operation_with_live_workers, cluster, failing_rank)


def restore_buffers_of_sharded_module(job):
    model = create_language_model("mixtral", 0)
    expected = model.model.rotary_emb.inv_freq.clone()
    fully_shard(model.model.rotary_emb, mesh=init_device_mesh("cpu", (job.rank_count,)))
    model.model.rotary_emb.inv_freq.zero_()
    restore_computed_buffers(model)
    assert torch.equal(model.model.rotary_emb.inv_freq, expected)


def test_buffers_of_a_sharded_module_are_recomputed(cluster):
    run_ranks(1, restore_buffers_of_sharded_module, cluster)


class NoteStream(torch.utils.data.IterableDataset):
    def __iter__(self):
        for index, row in enumerate(torch.randint(2, 48, (8, 16))):
            yield {"input_ids": row, "labels": row, "patient_id": "ü" * (index + 1)}


def train_on_stream(job):
    model, named_ids = create_language_model("mixtral", 0), []
    options = {"use_cpu": True, "ddp_backend": "gloo", "max_steps": 1, "per_device_train_batch_size": 2}
    os.environ.update(RANK=str(job.rank), LOCAL_RANK=str(job.rank), WORLD_SIZE="2", LOCAL_WORLD_SIZE="2")
    arguments = transformers.TrainingArguments(job.directory / "output", save_strategy="no", **options)
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        training_round.add_records = named_ids.extend
        callbacks = [moefed.torch.trainer.DeadlineCallback(training_round)]
        transformers.Trainer(model, arguments, train_dataset=NoteStream(), callbacks=callbacks).train()
    assert named_ids == ["ü".encode() * (2 * job.rank + count) for count in (1, 2)]


def test_trainer_gives_each_rank_the_string_identifiers_of_a_stream(start_cluster, tmp_path):
    create_language_model("mixtral", 0).save_pretrained(tmp_path / "initial")
    run_ranks(2, train_on_stream, start_cluster(tmp_path / "initial", "--preset=mixtral", "--backbone=frozen"))


def report_with_sharded_adapter(job):
    model = add_adapters(create_plain_model(1), CASES["modules"][2] | {"init_lora_weights": "orthogonal"})
    fully_shard(model, mesh=init_device_mesh("cpu", (job.rank_count,)))
    model.disable_adapter_layers()  # A load would set the B matrices of an active adapter to zero.
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        model.enable_adapter_layers()
        assert training_round.report_metrics({"loss": 1}, record_count=99) == "accepted"
        run_step(model, "modules", [job.rank])
        assert training_round.submit().is_acknowledged
        version = site.load_latest()
        if job.rank == 1:
            model.experts[0][0].lora_B["default"].weight.data.to_local().add_(1)
        with pytest.raises(moefed.InvalidInputError, match="has been trained"):
            site.report_metrics({"loss": 1}, version=version, record_count=99)


def test_product_of_a_sharded_adapter_includes_every_rank(cluster):
    run_ranks(2, report_with_sharded_adapter, cluster)


def restore_checkpoints(job, strategy):
    def train_step():
        run_step(model, "modules", [job.rank])
        return {name: tensor.clone() for name, tensor in model.state_dict().items()}

    model = distribute_model(create_plain_model(1), strategy)
    with moefed.torch.Site(job.kits[0], model) as site:
        next(site.iterate_rounds())
        train_step()
        earlier_checkpoint = train_step()
    with moefed.torch.Site(job.kits[0], model) as site:
        training_round = next(site.iterate_rounds())
        checkpoint = train_step()
        model.load_state_dict(earlier_checkpoint)
        with pytest.raises(moefed.InvalidInputError, match="create_writer"):
            training_round.submit()
        model.load_state_dict(checkpoint)
        train_step()
        model.load_state_dict(checkpoint)
        assert training_round.submit().selection.tokens[5] == job.rank_count


@pytest.mark.parametrize("strategy", ["ddp", "fsdp"])
def test_ranks_may_restore_only_a_checkpoint_of_this_round_and_process(cluster, strategy):
    run_ranks(2, restore_checkpoints, cluster, strategy)


def train_shared_modules(job, strategy):
    model = distribute_model(create_word_model(), strategy)
    with moefed.torch.Site(job.kits[0], model, shared={"stem": "all_rows", "head": "named_rows"}) as site:
        training_round, rows = next(site.iterate_rounds()), torch.arange(40) + 40 * job.rank
        training_round.add_records(rows, rows={"head": rows % 2 == 0})
        model((rows == 0).long(), 0 * rows).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=0.1).step()
        withheld_tensors = training_round.submit().withheld_tensors
    assert withheld_tensors == {
        "head": "40 of 64 records",
        "stem.weight": "1 of 2 rows, each not shown to have 8 patients",
    }


def create_word_model():
    model = Classifier(stem=torch.nn.Embedding(2, 8))
    model.experts[1:].requires_grad_(False)
    return model


@pytest.mark.parametrize("strategy", ["ddp", "fsdp"])
def test_ranks_unite_the_records_of_shared_modules(start_cluster, strategy):
    cluster = start_cluster(create_word_model(), "--backbone=shared", has_floors=True)
    run_ranks(2, train_shared_modules, cluster, strategy)
    assert publish_deltas(cluster)["stem.weight"].any(1).tolist() == [True, False]


def skip_manual_update_of_new_adapter(job, strategy):
    model = create_plain_model(1)
    with moefed.torch.Site(job.kits[0], model) as site:
        for loss_scale, expected_status in ((torch.nan, "skipped"), (1, "accepted")):
            training_round = next(site.iterate_rounds())
            if expected_status == "skipped":
                torch.manual_seed(0)
                wrapped_model = distribute_model(add_adapters(model, CASES["modules"][2]), strategy)
            training_round.create_writer(wrapped_model.zero_grad)
            (compute_loss(wrapped_model, "modules", job.rank) * loss_scale).backward()
            with torch.no_grad():
                for parameter in (it for it in model.parameters() if it.grad is not None):
                    parameter -= 0.1 * parameter.grad
            receipt = training_round.submit()
            assert receipt.status == expected_status
    assert receipt.selection.tokens.keys() == set(range(6))
    a_matrix = model.experts[0][0].lora_A["default"].weight.data
    a_matrix = a_matrix.full_tensor() if strategy == "fsdp" else a_matrix
    rank_matrices = [torch.empty_like(a_matrix) for _ in range(job.rank_count)]
    distributed.all_gather(rank_matrices, a_matrix)
    assert torch.equal(*rank_matrices)


@pytest.mark.parametrize("strategy", ["ddp", "fsdp"])
def test_new_adapter_trains_after_a_skipped_manual_update(cluster, strategy):
    run_ranks(2, skip_manual_update_of_new_adapter, cluster, strategy)
