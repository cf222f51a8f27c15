"""Sync, submit, receipts and errors."""

import gc
import os
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest
import torch

import moefed
from moefed import RefusalReason, Status
from plain_model import TIMEOUT_SECONDS, create_plain_model, export_tensors


@pytest.fixture
def site(cluster):
    with moefed.Site(cluster.get_site_config(0)) as site:
        yield site


def create_deltas(snapshot, experts, value):
    return {name: np.full_like(array, value) for name, array in snapshot.read_weights(experts).items()}


def test_round_merges_by_tokens_and_downloads_only_changes(cluster, site):
    base = site.sync()
    weights = base.read_weights(range(6))
    for name, tensor in create_plain_model(seed=0).state_dict().items():
        np.testing.assert_array_equal(weights[name], tensor)
    receipt = site.submit(0, create_deltas(base, [1], 0.5), {np.int64(1): np.int32(30)})
    assert (receipt.status, receipt.round, receipt.is_acknowledged) == (Status.ACCEPTED, 1, True)
    with moefed.Site(cluster.get_site_config(1)) as other_site:
        other_site.submit(0, create_deltas(base, [1, 4], -0.5), {1: 10, 4: 1})
    cluster.close_round()
    merged = site.sync(min_version=1)
    assert (merged.version, merged.downloaded_experts) == (1, [1, 4])
    for expert, expected_delta in ((1, 0.25), (4, -0.5), (2, 0)):
        for name, array in merged.read_expert(expert).items():
            np.testing.assert_array_equal(array, weights[name] + np.float32(expected_delta))
    with pytest.raises(moefed.InvalidInputError, match="the synced version is 1"):
        base.read_gate()


def test_snapshot_fetches_its_own_version_after_a_later_one_is_published(cluster, site):
    snapshot = site.sync([])
    with moefed.Site(cluster.get_site_config(1)) as other_site:
        other_site.submit(0, create_deltas(other_site.sync(), [3], 1), {3: 1})
    cluster.close_round()
    assert snapshot.downloaded_experts == []
    expected = create_plain_model(seed=0).state_dict()["experts.3.0.weight"]
    np.testing.assert_array_equal(snapshot.read_expert(3)["experts.3.0.weight"], expected)
    assert snapshot.downloaded_experts == [3]


def test_refusals_are_receipts_with_a_next_step(site):
    snapshot = site.sync()
    receipt = site.submit(0, create_deltas(snapshot, [0], 0.1), {0: 1})
    assert site.submit(0, create_deltas(snapshot, [0], 0.1), {0: 1}) == receipt
    duplicate = site.submit(0, create_deltas(snapshot, [0], 0.2), {0: 1})
    assert (duplicate.status, duplicate.reason, duplicate.original) == (
        Status.REFUSED,
        RefusalReason.DUPLICATE,
        receipt,
    )
    assert "next version" in duplicate.next_step
    unknown_base = site.submit(7, create_deltas(snapshot, [0], 0.1), {0: 1})
    assert (unknown_base.reason, unknown_base.round) == (RefusalReason.UNKNOWN_BASE, None)
    assert receipt in site.list_receipts()


def test_invalid_input_names_its_cause_and_submits_nothing(site):
    name, deltas = "experts.2.0.weight", create_deltas(site.sync(), [2], 0.1)
    for delta, expected_text in (
        (np.full((16, 8), np.nan, np.float32), f"{name} is NaN"),
        (np.zeros((8, 16), np.float32), f"{name} has shape"),
        (np.zeros((16, 8)), f"{name} has dtype float64"),
    ):
        for privacy in (None, moefed.Privacy(1)):
            with pytest.raises(moefed.InvalidInputError, match=expected_text):
                site.submit(0, deltas | {name: delta}, {2: 1}, privacy=privacy)
    for tokens, expected_text in (
        ({}, "no expert"),
        ({2: 0}, "expert 2 is 0"),
        ({2: 2**32}, "expert 2 is 4294967296"),
        ({2: 1.5}, "expert 2 is 1.5"),
        ({"2": 1}, "index in tokens is '2'"),
        ({2: 1, 6: 1}, "unknown expert 6"),
        ({2: 1, 3: 1}, "experts.3.0.bias is missing"),
    ):
        with pytest.raises(moefed.InvalidInputError, match=expected_text):
            site.submit(0, deltas, tokens)
    with pytest.raises(moefed.InvalidInputError, match="encoding"):
        site.submit(0, deltas, {2: 1}, encoding="zip")
    with pytest.raises(moefed.InvalidInputError, match="is -1"):
        site.sync([-1])
    assert site.submit(0, deltas, {2: 1}).status == Status.ACCEPTED


def test_strided_read_only_and_half_precision_arrays_keep_their_values(cluster, site):
    snapshot = site.sync()
    base, deltas = snapshot.read_expert(0), create_deltas(snapshot, [0], 0)
    deltas["experts.0.0.weight"] = np.arange(128, dtype=np.float32).reshape(8, 16).T
    deltas["experts.0.0.bias"] = np.arange(16, dtype=np.float16)
    deltas["experts.0.0.bias"].flags.writeable = False
    site.submit_in_background(0, deltas, {0: 1}).wait()
    exported = export_tensors(cluster, cluster.close_round())
    for name, array in base.items():
        np.testing.assert_array_equal(exported[name], array + deltas[name])


def test_frozen_and_local_tensors_keep_their_values(start_cluster):
    model = create_plain_model(seed=0)
    model.register_buffer("flags", torch.tensor([True, False, True]))
    model.register_buffer("step", torch.tensor(-(2**40) - 1))
    model.register_buffer("table", torch.tensor([1.5, -3.25, 7], dtype=torch.bfloat16))
    with moefed.Site(start_cluster(model, "--backbone=frozen").get_site_config(0)) as site:
        frozen = {name: array.tolist() for name, array in site.sync([]).read_frozen().items()}
    assert frozen == {"flags": [True, False, True], "step": -(2**40) - 1, "table": [1.5, -3.25, 7]}


def test_each_failure_has_its_own_exception(cluster, site):
    with pytest.raises(moefed.InvalidInputError, match=r"absent\.toml"):
        moefed.Site(cluster.directory / "absent.toml")
    with pytest.raises(moefed.StateLockedError):
        moefed.Site(cluster.get_site_config(0))
    cluster.run_command("account", "revoke", "site-000")
    with pytest.raises(moefed.AuthenticationError):
        site.sync()
    site.close()
    with pytest.raises(moefed.MoefedError, match="closed"):
        site.get_round()
    cluster.stop()
    with moefed.Site(cluster.get_site_config(0), timeout_seconds=0.3) as site, pytest.raises(moefed.UnavailableError):
        site.sync()


def test_background_upload_survives_the_loss_of_its_handle(start_cluster):
    cluster = start_cluster(create_plain_model(seed=0), round_duration="1s")
    with moefed.Site(cluster.get_site_config(0)) as site:
        site.submit_in_background(0, create_deltas(site.sync(), [0], 0.1), {0: 1})
        gc.collect()
        assert site.get_round(min_version=1).version == 1


@pytest.fixture
def interrupt_handler():
    """A shell starts background jobs with SIGINT ignored, and Python then installs no handler."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


def test_large_background_upload_resumes_after_its_arrays_change(start_cluster):
    # The deltas have 69 MB, so their upload begins before the spool is complete. At this rate it outlasts the test.
    cluster = start_cluster(create_plain_model(seed=0, hidden_width=170_000))
    with moefed.Site(cluster.get_site_config(0), max_uplink_mbps=0.1) as site:
        weights = site.sync().read_weights(range(6))
        deltas = {name: (array + np.float32(0.25)) - array for name, array in weights.items()}
        expected = {name: weights[name] + delta for name, delta in deltas.items()}
        upload = site.submit_in_background(0, deltas, dict.fromkeys(range(6), 1))
        for delta in deltas.values():
            delta.fill(np.nan)
        assert not upload.is_done()
    with moefed.Site(cluster.get_site_config(0)) as site:
        assert [receipt.status for receipt in site.resume_submissions()] == [Status.ACCEPTED]
    for name, tensor in export_tensors(cluster, cluster.close_round()).items():
        np.testing.assert_array_equal(tensor, expected[name])


def test_waiting_releases_the_gil_and_ctrl_c_ends_it(site, interrupt_handler):
    # The timer's thread can send the signal only if the waiting thread has released the GIL.
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
        site.sync(min_version=1)
    assert site.sync().version == 0


def test_close_from_another_thread_ends_a_wait(site):
    threading.Timer(0.5, site.close).start()
    with pytest.raises(moefed.MoefedError, match="closed"):
        site.sync(min_version=1)


def test_torch_is_imported_only_on_use():
    program = "import sys, moefed, moefed.testing; assert 'torch' not in sys.modules; moefed.torch.Site"
    subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT_SECONDS)


def test_open_site_is_closed_before_the_exit_handlers_of_the_c_library(cluster):
    # Python's exit handlers run in reverse order, so `report_state` runs after that of moefed.
    program = """
import atexit, sys

@atexit.register
def report_state():
    try:
        site.get_round()
    except moefed.MoefedError as error:
        print(error)

import moefed
site = moefed.Site(sys.argv[1])
site.get_round()
"""
    command = [sys.executable, "-c", program, cluster.get_site_config(0)]
    result = subprocess.run(command, check=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.stdout == "the site is closed\n"


def test_forked_child_exits_without_waiting_for_the_threads_of_its_parent(cluster):
    program = f"""
import os, signal, sys
import moefed

site = moefed.Site(sys.argv[1])
site.get_round()
if (child_id := os.fork()) == 0:
    signal.alarm({TIMEOUT_SECONDS} // 2)
    sys.exit(0)
print(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
site.get_round()
"""
    command = [sys.executable, "-c", program, cluster.get_site_config(0)]
    result = subprocess.run(command, check=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.stdout == "0\n"
