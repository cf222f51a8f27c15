"""Spooled submissions across outages, damage and corrections."""

import contextlib
import logging.handlers
import os
import signal

import numpy as np
import pytest

import moefed
from system.harness import BINARY, Cluster, create_random_tensors, wait_until

SHAPE = (512, 512)


def test_background_submission_encodes_damaged_spool_again():
    """Regression: `submit_in_background` never encodes a damaged spool again, although its error says to repeat the
    call.

    The spool's chunks are truncated after an interrupted upload, as a power loss before the fsync does.
    """
    cluster, deltas = (
        Cluster(create_random_tensors(0, shape=SHAPE), site_count=2),
        create_random_tensors(1, [0], shape=SHAPE),
    )
    with moefed.Site(cluster.get_kit(0), max_uplink_mbps=0.2) as site:
        site.submit_in_background(site.sync().version, deltas, {0: 100})
    for path in cluster.get_state_directory(0).glob("spool/*.chunks"):
        os.truncate(path, 0)
    for attempt in range(4):
        with moefed.Site(cluster.get_kit(0)) as site:
            try:
                receipt = site.submit_in_background(0, deltas, {0: 100}).wait()
                assert receipt.is_acknowledged, f"attempt {attempt}: {receipt.status}"
                return
            except moefed.MoefedError as error:
                print(f"attempt {attempt}: {type(error).__name__}: {error}")
    pytest.fail("all four repetitions with the same deltas failed")


def test_resumption_reports_damaged_spool():
    """Regression: `resume_submissions` deletes a submission with a damaged spool, with no result, exception or log
    record.

    The site never learns its verdict.
    """
    cluster, handler = (
        Cluster(create_random_tensors(0, shape=SHAPE), site_count=2),
        logging.handlers.BufferingHandler(1000),
    )
    logging.getLogger().addHandler(handler)
    with moefed.Site(cluster.get_kit(0), max_uplink_mbps=0.2) as site:
        site.submit_in_background(site.sync().version, create_random_tensors(1, [0], shape=SHAPE), {0: 100})
    os.truncate(next(cluster.get_state_directory(0).glob("spool/*.chunks")), 4096)
    with moefed.Site(cluster.get_kit(0)) as site, (cluster.directory / "stderr").open("w") as error_file:
        standard_error = os.dup(2)
        os.dup2(error_file.fileno(), 2)
        try:
            outcome = site.resume_submissions()
        except moefed.MoefedError as error:
            outcome = error
        os.dup2(standard_error, 2)
    messages = [record.getMessage() for record in handler.buffer] + (
        cluster.directory / "stderr"
    ).read_text().splitlines()
    assert outcome or messages, f"resume_submissions() gave {outcome!r:.60}, and logged {messages}"


def test_retry_does_not_silently_ignore_its_encoding():
    """Regression: `site submit --encoding lossless` merges quantized deltas, without a warning, after an interrupted
    quantized upload.

    An error, or a warning that names the spooled encoding, counts as a fix.
    """
    model = {name: np.zeros_like(tensor) for name, tensor in create_random_tensors(0, shape=SHAPE).items()}
    cluster = Cluster(model, site_count=2)
    cluster.sync_site(0, check=True)
    deltas = create_random_tensors(1, [0], shape=SHAPE)
    arguments = [
        argument for argument in cluster.build_submit_arguments(0, 0, deltas, {0: 100}) if argument != "--json"
    ]
    process = cluster.start_command(*arguments, "--encoding", "quantized", "--uplink-mbps", 0.1)
    wait_until(
        lambda: any(path.stat().st_size for path in cluster.get_state_directory(0).glob("spool/*.entry")), interval=0.02
    )
    process.kill()
    process.wait()
    result = cluster.run_command(*arguments, "--encoding", "lossless")
    print(f"exit status {result.returncode}: {result.text}")
    if "quantized" in result.text:
        return
    published = cluster.export_model(cluster.close_round(), "--dtype", "f32")["experts.0.w"]
    error = np.linalg.norm(published - deltas["experts.0.w"]) / np.linalg.norm(deltas["experts.0.w"])
    assert error <= 1e-6, f"the merged deltas of the lossless submission have a relative L2 error of {error:.2e}"


def test_invalid_input_cancels_no_spooled_upload():
    """Regression: an input that is rejected as invalid permanently cancels the valid, spooled one.

    A background upload is spooled during an outage, and its process ends. The next process submits deltas beyond
    `max_abs_delta`, which raises `InvalidInputError`. `resume_submissions` then skips the valid input as replaced.
    """
    cluster, tokens = Cluster(create_random_tensors(0, scale=0.02), site_count=2), dict.fromkeys(range(4), 100)
    cluster.run_command("settings", "set", "--max-abs-delta", "1", check=True)
    with moefed.Site(cluster.get_kit(0)) as site:
        site.sync()
        cluster.stop_nodes()
        site.submit_in_background(0, create_random_tensors(1), tokens)
    cluster.start_nodes()
    invalid_deltas = create_random_tensors(2)
    invalid_deltas["experts.0.w"][0, 0] = 5
    with moefed.Site(cluster.get_kit(0)) as site:
        try:
            raise RuntimeError(f"expected InvalidInputError, got {site.submit(0, invalid_deltas, tokens)}")
        except moefed.InvalidInputError as error:
            print(error)
        receipts = site.resume_submissions()
    print(cluster.run_command("site", "log", "--config", cluster.get_kit(0)).stdout)
    assert any(receipt.is_acknowledged for receipt in receipts), (
        f"resume_submissions returned {[str(it.status) for it in receipts]}, expected the valid input to be accepted"
    )


def test_transient_read_error_deletes_no_spool():
    """Regression: one transient I/O error while a site opens silently deletes a complete spooled submission.

    strace makes one `openat` of the spool's chunks fail with EIO during `site sync`, as a network file system can.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    with moefed.Site(cluster.get_kit(0)) as site:
        site.sync([0])
        cluster.stop_nodes()
        site.submit_in_background(0, create_random_tensors(1, [0]), {0: 100})
    cluster.start_nodes()
    (chunks_path,) = cluster.get_state_directory(0).glob("spool/*.chunks")
    fault_options = ["--inject=openat:error=EIO:when=1"]
    sync_command = [BINARY, "site", "sync", "--config", cluster.get_kit(0), "--output", "s0.safetensors"]
    result = cluster.run_command("-f", "-o", "trace", "-P", chunks_path, *fault_options, *sync_command, binary="strace")
    assert "INJECTED" in (cluster.directory / "trace").read_text(), result.text
    print(result.text)
    with moefed.Site(cluster.get_kit(0)) as site:
        statuses = [str(receipt.status) for receipt in site.resume_submissions()]
    assert statuses == ["accepted"], (
        f"sync exited with {result.returncode}; resuming then gave {statuses}, expected accepted"
    )


def test_resumption_sends_correction_instead_of_cancelled_input():
    """Regression: after a crash, `resume_submissions` merges a cancelled input instead of its correction in about half
    of the cases.

    `submit` is cancelled with Ctrl-C, the corrected deltas go to `submit_in_background`, and the site closes before
    that upload ends.
    """
    SHAPE, round_count = (256, 256), 14
    cluster, wrong_count = Cluster(create_random_tensors(0, shape=SHAPE), site_count=2), 0
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for _ in range(round_count):
        cancelled, corrected = create_random_tensors(1, [0], shape=SHAPE), create_random_tensors(2, [0], shape=SHAPE)
        with moefed.Site(cluster.get_kit(0), max_uplink_mbps=1) as site:
            snapshot = site.sync()
            base = snapshot.read_expert(0)["experts.0.w"]
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.4)
                raise AssertionError(site.submit(snapshot.version, cancelled, {0: 100}))
            except KeyboardInterrupt:
                _upload = site.submit_in_background(snapshot.version, corrected, {0: 100})
        with moefed.Site(cluster.get_kit(0)) as site:
            site.resume_submissions()
        update = cluster.export_model(cluster.close_round(), "--dtype", "f32")["experts.0.w"] - base
        wrong_count += not np.allclose(update, corrected["experts.0.w"], atol=1e-7)
    assert not wrong_count, f"{wrong_count} of {round_count} versions merged the cancelled deltas"


def test_resumption_applies_raised_floors():
    """Regression: a spooled update of one record is sent after the hospital changed its kit from `public` to
    `consortium`.

    The update is spooled during an outage, so none of it has left.
    """
    cluster = Cluster(create_random_tensors(0, scale=0.02), site_count=2)
    kit_path, deltas = cluster.get_kit(0), create_random_tensors(1, [0])
    assert '"public"' in kit_path.read_text()
    with moefed.Site(kit_path) as site:
        site.sync([0])
        cluster.stop_nodes()
        site.submit_in_background(0, deltas, {0: 1}, records={0: 1})
    mode = "consortium"
    kit_path.write_text(kit_path.read_text().replace('"public"', f'"{mode}"'))
    cluster.start_nodes()
    with moefed.Site(kit_path, timeout_seconds=30) as site, contextlib.suppress(moefed.InvalidInputError):
        print([receipt.status for receipt in site.resume_submissions()])
    cluster.submit_files(1, 0, create_random_tensors(2, [1]), {1: 100}, check=True)
    before, after = (
        cluster.export_model(version, "--dtype", "f32")["experts.0.w"].copy() for version in (0, cluster.close_round())
    )
    is_published = not np.array_equal(before, after)
    assert not is_published, f"the {mode} site published the update of 1 record: {is_published}"


def test_submission_during_outage_can_be_resumed():
    """Regression: after `UnavailableError`, the documented `resume_submissions` finds nothing if the submission was
    `quantized` or had an all-zero shared tensor.

    A new process submits during an outage.
    """
    cluster, counts = (
        Cluster(
            create_random_tensors(0) | {"head": np.zeros(8, "f4")}, init_options=["--backbone", "shared"], site_count=2
        ),
        {},
    )
    cases = [("quantized", 1e-3), ("lossless", 0)]
    for index in range(2):
        cluster.sync_site(index, check=True)
    cluster.stop_nodes()
    for index, (encoding, head_delta) in enumerate(cases):
        with moefed.Site(cluster.get_kit(index), timeout_seconds=4) as site:
            try:
                raise AssertionError(
                    site.submit(
                        0,
                        create_random_tensors(1, [0]) | {"head": np.full(8, head_delta, "f4")},
                        {0: 100},
                        encoding=encoding,
                    )
                )
            except moefed.UnavailableError:
                pass
    cluster.start_nodes()
    for index in range(2):
        with moefed.Site(cluster.get_kit(index)) as site:
            counts[index, *cases[index]] = len(site.resume_submissions())
    assert 0 not in counts.values(), f"resumed submissions by (site, encoding, head's delta): {counts}"
