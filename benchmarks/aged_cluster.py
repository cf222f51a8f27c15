"""Measures restarts, a wiped node, receipts and backups on three nodes with years of synthetic records.

    python benchmarks/aged_cluster.py --directory /dev/shm/aged --rounds 175200 --sites 400

A backup with small records is restored, and their values are then replaced with full-size ones in the stopped nodes'
snapshots. The run needs space for only one copy of the archive: the nodes share their packs through hard links, and a
pack is truncated once no later step reads it.
"""

import argparse
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import msgpack
import numpy as np
from blake3 import blake3
from safetensors.numpy import save_file

from moefed import Site
from moefed.testing import LocalCluster

PACK_BYTES = 16 << 20
VERSION_PLACEHOLDER = 0xFEDCBA98
# These oldest rounds are imported last and at full size, so that the log no longer holds the import of the others.
IMPORTED_ROUND_COUNT = 4000
# The part of the archive that a backup may still be reading, behind the end of its file.
BACKUP_WINDOW_BYTES = 2 << 30
TENSORS = {"gate.weight": np.full((1, 2), 1e-3, np.float32), "experts.0.weight": np.full(16, 1e-3, np.float32)}


def wrap_record(message: bytes, format_version: bytes = struct.pack("<I", 1)) -> bytes:
    body = format_version + message
    return bytes(blake3(body).digest() + body)


def decode_record(record: bytes) -> Any:
    return msgpack.unpackb(record[36:], strict_map_key=False)


@contextmanager
def edit_record(path: Path) -> Iterator[Any]:
    record = path.read_bytes()
    yield (value := decode_record(record))
    path.write_bytes(wrap_record(msgpack.packb(value), record[32:36]))


def build_templates(real_records: dict[str, bytes], site_count: int, expert_count: int) -> dict[str, bytes]:
    """Return the messages of a round's record and of a base's receipts, with VERSION_PLACEHOLDER for each version."""
    record, history = decode_record(real_records["round-2"]), decode_record(real_records["receipts-1"])["site-000"]
    history["acknowledged"].update(base_version=VERSION_PLACEHOLDER, round=VERSION_PLACEHOLDER)
    sites = [f"site-{index:03}" for index in range(site_count)]
    tokens = {expert: random.randrange(1, 60_000) for expert in sorted(random.sample(range(256), expert_count))}
    contributions = [record["contributions"][0] | {"site": site, "tokens": tokens} for site in sites]
    record.update(round=VERSION_PLACEHOLDER, contributions=contributions)
    return {"round": msgpack.packb(record), "receipts": msgpack.packb(dict.fromkeys(sites, history))}


def synthesize_record(templates: dict[str, bytes], key: str) -> bytes:
    kind, version = key.split("-")
    return wrap_record(templates[kind].replace(struct.pack(">I", VERSION_PLACEHOLDER), struct.pack(">I", int(version))))


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - start_time:.1f} s (load {os.getloadavg()[0]:.0f})", flush=True)


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.2)


class AgedCluster:
    def __init__(self, directory: Path, round_count: int, site_count: int) -> None:
        self.directory, self.round_count, self.site_count = directory, round_count, site_count
        save_file(TENSORS, directory / "model.safetensors")
        with LocalCluster(directory / "cluster", directory / "model.safetensors", options=["--public-data"]) as cluster:
            self.cluster = cluster
            for _ in range(3):
                self.run_round()
            cluster.run_command("backup", "create", directory / "seed")
        self.nodes = sorted((cluster.directory / "nodes").iterdir())
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.packs: list[tuple[Path, int]] = []

    def run_round(self) -> None:
        with Site(self.cluster.get_site_config(0)) as site:
            assert site.submit(site.sync([]).version, TENSORS, tokens={0: 1000}).is_acknowledged
        self.cluster.close_round()

    def start_nodes(self, *indexes: int) -> None:
        for index in indexes:
            command = [self.cluster.binary, "node", f"--config={self.nodes[index] / 'node.toml'}"]
            self.processes[index] = subprocess.Popen(command, env={"MOEFED_LOG": "error", **os.environ})

    def stop_nodes(self, *indexes: int) -> None:
        for process in [self.processes.pop(index) for index in indexes]:
            process.kill()
            process.wait()

    def is_ready(self) -> bool:
        return all(node["ready"] for node in self.cluster.run_command("status", "--timeout=5m")["nodes"])

    def restore_history(self) -> tuple[dict[str, bytes], list[str]]:
        """Return the full-size templates, and the keys whose restored records are small."""
        seed, small_keys = self.directory / "seed", []
        with edit_record(seed / "index") as index, (seed / "archive").open("r+b") as archive:
            ledger, contents = index["ledger"], archive.read()
            extents = zip(ledger["archive_keys"], index["records"], strict=True)
            records = {key: contents[extent["offset"] :][: extent["length"]] for key, extent in extents}
            small, full = build_templates(records, 1, 1), build_templates(records, self.site_count, 25)
            keys = [f"{kind}-{index}" for kind in ("receipts", "round") for index in range(self.round_count, -1, -1)]
            keys += [key for key in records if key.startswith("action-")]
            stripe_hashes = {self.round_count: ledger["stripe_hashes"][3]}
            ledger.update(version=self.round_count, stripe_hashes=stripe_hashes, archive_keys=keys)
            index["records"] = []
            for key in keys:
                is_small = int(key.split("-")[1]) > IMPORTED_ROUND_COUNT
                small_keys += [key] * is_small
                value = records.get(key) or synthesize_record(small if is_small else full, key)
                extent = {"offset": archive.tell(), "length": archive.write(value), "hash": blake3(value).digest()}
                index["records"].append(extent)
        (seed / "version-3").rename(seed / f"version-{self.round_count}")
        for node in self.nodes:
            shutil.rmtree(node / "data")
        self.start_nodes(0, 1, 2)
        with print_duration(f"restore of {len(keys)} mostly small records"):
            self.cluster.run_command("backup", "restore", seed, f"--version={self.round_count + 1}")
            self.cluster.run_command("backup", "confirm")
        self.run_round()
        time.sleep(10)
        self.stop_nodes(0, 1, 2)
        return full, small_keys

    def enlarge_records(self, templates: dict[str, bytes], keys: list[str]) -> None:
        hashes, end_offset, pack_bytes = {}, 0, 0
        values: dict[str, bytes] = {}
        for key in keys:
            value = synthesize_record(templates, key)
            hashes[key] = blake3(value).hexdigest()
            values[hashes[key]] = value
            pack_bytes += len(value)
            if pack_bytes >= PACK_BYTES or key == keys[-1]:
                end_offset += pack_bytes
                self.packs.append((self.write_pack(values), end_offset))
                values, pack_bytes = {}, 0
        for node in self.nodes:
            with edit_record(node / "data/ledger/raft-0/snapshot") as snapshot:
                assert hashes.keys() <= snapshot["archive_index"].keys(), "the snapshot predates the small records"
                snapshot["archive_index"].update(hashes)
        print(f"synthetic packs: {end_offset / 1e9:.1f} GB in {len(self.packs)} files", flush=True)

    def write_pack(self, values: dict[str, bytes]) -> Path:
        table = wrap_record(msgpack.packb([(value_hash, len(value)) for value_hash, value in values.items()]))
        path, *links = [node / f"data/ledger/archive/pack-{blake3(table).hexdigest()}" for node in self.nodes]
        path.write_bytes(b"".join([struct.pack("<I", len(table)), table, *values.values()]))
        for link in links:
            link.hardlink_to(path)
        return path

    def measure_wiped_node(self) -> None:
        self.stop_nodes(2)
        shutil.rmtree(self.nodes[2] / "data")
        with print_duration("wiped node is ready"):
            with print_duration("wiped node has published a round with one other node"):
                self.start_nodes(2)
                wait_until(lambda: "fetching the archive" in str(self.cluster.run_command("status")["problems"]))
                self.processes[1].send_signal(signal.SIGSTOP)
                self.run_round()
            self.processes[1].send_signal(signal.SIGCONT)
            print(self.cluster.run_command("status")["problems"], flush=True)
            while not self.is_ready():
                for path in self.nodes[2].glob("data/ledger/archive/pack-" + "?" * 64):
                    os.truncate(path, 0)
                time.sleep(1)
        process_status = Path(f"/proc/{self.processes[2].pid}/status").read_text()
        print(*[line for line in process_status.splitlines() if "VmHWM" in line])
        self.stop_nodes(2)

    def measure_backups(self) -> None:
        backups = self.directory / "backups"
        with print_duration("first backup"), ThreadPoolExecutor() as executor:
            backup = executor.submit(self.cluster.run_command, "backup", "create", backups / "0")
            while not wait([backup], 0.5).done:
                saved_bytes = sum(path.stat().st_size for path in backups.glob("0/archive*"))
                while self.packs and self.packs[0][1] < saved_bytes - BACKUP_WINDOW_BYTES:
                    os.truncate(self.packs.pop(0)[0], 0)
            assert not backup.result()["lost_records"]
        for index in range(1, 4):
            self.run_round()
            archive_bytes = (backups / "0/archive").stat().st_size
            with print_duration("backup after one more round"):
                self.cluster.run_command("backup", "create", backups / str(index))
            added_bytes = (backups / f"{index}/archive").stat().st_size - archive_bytes
            print(f"added {added_bytes} bytes, and an index of {(backups / f'{index}/index').stat().st_size}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, which is deleted at the end")
    parser.add_argument("--rounds", type=int, default=175_200)
    parser.add_argument("--sites", type=int, default=400)
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, arguments.directory)
        aged = AgedCluster(arguments.directory, arguments.rounds, arguments.sites)
        cleanup.callback(lambda: aged.stop_nodes(*aged.processes))
        aged.enlarge_records(*aged.restore_history())
        with print_duration("restarted nodes are ready"):
            with print_duration("restarted nodes have published a round"):
                aged.start_nodes(0, 1, 2)
                aged.run_round()
            wait_until(aged.is_ready)
        with print_duration("all receipts of one site"):
            assert len(aged.cluster.run_command("receipts", "site-000")["receipts"]) >= arguments.rounds
        aged.measure_wiped_node()
        aged.measure_backups()


if __name__ == "__main__":
    main()
