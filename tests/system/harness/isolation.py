"""Runs each test in a fork of the pytest process, inside new network, PID and mount namespaces.

The fork inherits the imported modules, so PyTorch is imported once for each pytest worker. Process 1 of the namespace
only reaps orphans. Its exit ends every process, mount and packet filter of the test.
"""

import ctypes
import faulthandler
import os
import pickle
import random
import select
import signal
import subprocess
import tempfile
import traceback
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol

TIMEOUT_SECONDS = 420
CLONE_NEWNS, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x20000000, 0x40000000
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(function_name, *arguments):
    if getattr(LIBC, function_name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function_name}{arguments}: {os.strerror(ctypes.get_errno())}")


def fork_process(run_child):
    """Calls `run_child` in a child process that is killed when this one exits, and returns its process id."""
    if process_id := os.fork():
        return process_id
    try:
        call_libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)
        run_child()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def run_in_namespaces(run_test):
    """Calls `run_test` as a child of process 1 of new namespaces, and returns when all of their processes are gone."""

    def run_init():
        setup_script = "mount --make-rprivate / && mount -t proc proc /proc && ip link set lo up"
        subprocess.run(setup_script, shell=True, check=True)
        test_process_id = fork_process(run_test)
        while os.wait()[0] != test_process_id:
            pass

    call_libc("unshare", CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWNET)
    init_process = os.pidfd_open(init_process_id := fork_process(run_init))
    if not select.select([init_process], [], [], TIMEOUT_SECONDS)[0]:
        os.kill(init_process_id, signal.SIGKILL)
    os.waitpid(init_process_id, 0)


def run_isolated_test(item):
    """Runs the fixtures and the function of `item` in new namespaces, and returns its reports."""
    hook = item.config.hook
    # pytest's own temporary directories are too long for the Unix sockets of multiprocessing.
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "reports.pickle")

        def run_test():
            tempfile.tempdir = os.environ["TMPDIR"] = directory
            for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
                del os.environ[name]
            random.seed()
            faulthandler.dump_traceback_later(TIMEOUT_SECONDS - 1, file=2)
            reports = runtestprotocol(item, log=False)
            data = [hook.pytest_report_to_serializable(config=item.config, report=report) for report in reports]
            report_path.write_bytes(pickle.dumps(data))

        call = pytest.CallInfo.from_call(
            lambda: os.waitpid(fork_process(lambda: run_in_namespaces(run_test)), 0), "call", KeyboardInterrupt
        )
        if report_path.exists():
            data = pickle.loads(report_path.read_bytes())
            return [hook.pytest_report_from_serializable(config=item.config, data=report) for report in data]
    report = pytest.TestReport.from_item_and_call(item, call)
    report.outcome = "failed"
    report.longrepr = f"no result after {call.duration:.0f} s: the test crashed, or exceeded {TIMEOUT_SECONDS} s"
    if (capture := item.config.pluginmanager.getplugin("capturemanager")).is_globally_capturing():
        report.sections += zip(("Captured stdout", "Captured stderr"), capture.read_global_capture(), strict=True)
    return [report]
