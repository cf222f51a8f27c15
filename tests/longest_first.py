"""A pytest plugin that starts the slow tests of durations.tsv first, so that none delays the end of a parallel run."""

from collections import Counter
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).with_name("durations.tsv")
MIN_RECORDED_SECONDS = 15
measured_seconds = Counter()


def pytest_addoption(parser):
    parser.addoption("--record-durations", type=Path, metavar="PATH", help="write rows for durations.tsv to PATH")


@pytest.hookimpl(tryfirst=True)  # Before pytest-xdist appends each group's name to its tests' ids.
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        rows = [line.split("\t") for line in DURATIONS_PATH.read_text().splitlines()]
        recorded_seconds = {test_id: int(seconds) for test_id, seconds in rows}
        items.sort(key=lambda item: -recorded_seconds.get(item.nodeid, 0))


def pytest_runtest_logreport(report):
    measured_seconds[report.nodeid.partition("@")[0]] += report.duration


def pytest_terminal_summary(terminalreporter, config):
    if (path := config.getoption("record_durations")) and not hasattr(config, "workerinput"):
        slow_tests = sorted(row for row in measured_seconds.items() if row[1] >= MIN_RECORDED_SECONDS)
        path.write_text("".join(f"{test_id}\t{seconds:.0f}\n" for test_id, seconds in slow_tests))
        terminalreporter.write_line(f"The tests' durations sum to {measured_seconds.total():.0f} s")
