"""One node's process and disk, and their faults."""

import contextlib
import os
import shutil
import subprocess

from system.harness.commands import allocate_ports, create_directory, run_shell

MIB = 1 << 20
STALL_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    char pattern[64];
    ssize_t pattern_length;
    while ((pattern_length = readlink(getenv("STALL_PATH"), pattern, sizeof pattern)) > 0
           && memmem(data, length, pattern, pattern_length))
        usleep(10000);
    return syscall(SYS_pwrite64, descriptor, data, length, offset);
}
"""


def enable_write_stalls():
    """Compiles the library that simulates a stalled disk. Nodes that start later preload it."""
    Node.stall_library = create_directory() / "stall.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", Node.stall_library]
    subprocess.run(command, input=STALL_SOURCE, text=True, check=True)


class Node:
    stall_library = None

    def __init__(self, cluster, index, disk_mib=0, zone=None, capacity=None, file_system="tmpfs", name=None):
        """With `disk_mib`, the node has its own `file_system` of that size, tmpfs or ext4."""
        self.cluster, self.index, self.zone, self.capacity = cluster, index, zone, capacity
        self.name = name or f"n{index}"
        self.api_port, self.peer_port = allocate_ports(2)
        self.disk, self.log_path = cluster.directory / "data" / self.name, cluster.directory / f"{self.name}.log"
        self.config_path = cluster.directory / "nodes" / self.name / "node.toml"
        self.data_directory, self.process = self.disk / "data", None
        self.own_binary = None
        self.disk.mkdir(parents=True, exist_ok=True)
        if disk_mib and file_system == "ext4":
            run_shell(
                f"truncate -s {disk_mib + 8}M {self.disk}.img && mkfs.ext4 -q -m0 -b4096 -N 4096 -J size=4"
                f" {self.disk}.img && mount -o loop {self.disk}.img {self.disk}"
            )
        elif disk_mib:
            run_shell(f"mount -t tmpfs -o size={disk_mib}m tmpfs {self.disk}")

    @property
    def binary(self):
        """The cluster's binary, unless a test has assigned another to this node."""
        return self.own_binary or self.cluster.binary

    @binary.setter
    def binary(self, binary):
        self.own_binary = binary

    def start_process(self, binary=None):
        command = [binary or self.binary, "node", "--config", self.config_path]
        environment = dict(os.environ)
        if self.stall_library:
            environment.update(LD_PRELOAD=str(self.stall_library), STALL_PATH=str(self.disk / "stall"))
        group_id = self.cluster.first_group_id and self.cluster.first_group_id + self.index
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                [*self.cluster.node_launcher, *command], stdout=log, stderr=log, env=environment, group=group_id
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def stall_writes(self, pattern):
        """Blocks each write to disk that contains `pattern`. Requires `enable_write_stalls`."""
        (self.disk / "stall").symlink_to(pattern)

    def resume_writes(self):
        (self.disk / "stall").unlink(missing_ok=True)

    def wipe_disk(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def get_free_bytes(self):
        return shutil.disk_usage(self.disk).free

    def fill_disk(self):
        """Gives the free space of the node's own file system to a file outside the data directory."""
        assert os.path.ismount(self.disk), "expected a node with disk_mib"
        with contextlib.suppress(OSError), (self.disk / "other-file").open("ab", buffering=0) as file:
            for _ in range(self.get_free_bytes() // MIB + 2):
                file.write(bytes(MIB))

    def count_store_bytes(self, extension):
        sizes = run_shell(f"find {self.data_directory}/store -ignore_readdir_race -name '*.{extension}' -printf '%s '")
        return sum(map(int, sizes.split()))

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def find_log_lines(self, *words):
        return [line for line in self.read_log().splitlines() if any(word in line for word in words)]
