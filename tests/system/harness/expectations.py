"""Waiting for conditions, and the expected failures of known issues."""

import time
from contextlib import contextmanager

import pytest


def wait_until(predicate, timeout=30, interval=0.1):
    """Returns the first true result of `predicate`, or raises TimeoutError after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {timeout} s")
        time.sleep(interval)
    return result


def measure_wait(predicate, timeout, interval=0.2):
    """Returns the positive number of seconds until `predicate` held, or None after `timeout` seconds."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout:
        if predicate():
            return max(time.monotonic() - start_time, 1e-6)
        time.sleep(interval)
    return None


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


@contextmanager
def expect_failure(known_issue, strict=True):
    """Ends the test as an expected failure if an assertion in the block fails. Any other failure stays a failure.

    With `strict`, the test fails if the block passes. Disable it only if the known issue depends on a race.
    """
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"known issue {known_issue}: {error}")
        raise  # With --runxfail, pytest.xfail returns.
    if strict:
        pytest.fail(f"known issue {known_issue} did not occur: if it is fixed, remove expect_failure and its entry")
