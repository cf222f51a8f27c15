"""Records a Linux machine's cumulative CPU, network and disk counters once a second."""

import os
import shutil
import threading
import time
from contextlib import contextmanager
from pathlib import Path

SECTOR_BYTES = 512


def read_rows(path):
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_counters(directory):
    user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen = map(int, read_rows("/proc/stat")[0][1:9])
    interfaces = [row for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo"]
    disks = [row for row in read_rows("/proc/diskstats") if Path("/sys/block", row[2], "device").exists()]
    memory = {row[0]: 1024 * int(row[1]) for row in read_rows("/proc/meminfo")}
    return {
        "time": round(time.time(), 2),
        "core_count": os.cpu_count(),
        "busy_ticks": user + nice + system + interrupts + soft_interrupts + stolen,
        "io_wait_ticks": io_wait,
        "idle_ticks": idle,
        # A tunnel's bytes are counted on two interfaces, so the busiest one stands for the machine.
        "received_bytes": max(int(row[1]) for row in interfaces),
        "sent_bytes": max(int(row[9]) for row in interfaces),
        "written_bytes": SECTOR_BYTES * sum(int(row[9]) for row in disks),
        "read_bytes": SECTOR_BYTES * sum(int(row[5]) for row in disks),
        "used_memory_bytes": memory["MemTotal"] - memory["MemAvailable"],
        "used_disk_bytes": shutil.disk_usage(directory).used,
    }


@contextmanager
def sample_machine(directory):
    """Yields the list to which the samples are appended."""
    samples, has_ended = [], threading.Event()

    def append_samples():
        while not has_ended.wait(1):
            samples.append(read_counters(directory))

    threading.Thread(target=append_samples, daemon=True).start()
    try:
        yield samples
    finally:
        has_ended.set()
