"""Usage: disk_rate.py COMMAND... Runs the command, and prints how fast the busiest disk wrote in each burst of writes.

It tells a slow period of the disk from a slow coordinator: only the former lowers the rate while the disk is busy.
"""

import subprocess
import sys
import time
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 1
MIN_BURST_MB = 20


def read_counters() -> tuple[float, float]:
    """Returns the MB written and the seconds spent on I/O, from the columns that the kernel's iostats.rst describes."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return max((int(row[9]) * 512 / 1e6, int(row[12]) / 1e3) for row in rows)


def main() -> None:
    started_at, process = time.monotonic(), subprocess.Popen(sys.argv[1:])
    previous = burst_start = read_counters()
    while process.poll() is None:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        current = read_counters()
        if current[0] - previous[0] < MIN_BURST_MB:
            written_mb, busy_seconds = previous[0] - burst_start[0], previous[1] - burst_start[1]
            if busy_seconds:
                elapsed_seconds = time.monotonic() - started_at
                print(f"until {elapsed_seconds:.0f} s: {written_mb:.0f} MB at {written_mb / busy_seconds:.0f} MB/s")
            burst_start = current
        previous = current
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
