"""Faults and operator actions, all within the fault model of docs/guarantees.md.

At most one disk is damaged at a time: damage waits until every node is ready. Other faults do not wait, so they also
hit nodes that are recovering or moving stripes. A flipped bit can stay undetected on a ready node, so bit flips only
ever hit one node, and every stripe keeps an intact replica.
"""

import contextlib
import random
import shutil
import time

from .cluster import INITIAL_NODE_COUNT, wait_until

POLICIES = [("per_row", None), ("total", None), ("per_row", 3000), ("total", 3000)]
SLOW_BYTES_PER_SECOND = [100_000, 300_000]
UNEQUAL_CAPACITIES = [50, 200]
# Less than one expert, and about the whole small model.
SMALL_BUFFER_MEMORY_BYTES = [1 << 14, 1 << 18]


class FaultInjector:
    def __init__(self, cluster, seed, fault_names=None):
        """`fault_names` selects a subset of the faults."""
        self.cluster = cluster
        self.random = random.Random(f"{seed}/faults")
        self.reboot_random = random.Random(f"{seed}/reboots")
        self.corruptible_node = self.random.choice(cluster.get_running_nodes())
        self.departing_node = None
        self.faults = [
            self.kill_node,
            self.kill_majority,
            self.kill_all,
            self.kill_gate_replicas,
            self.pause_nodes,
            self.isolate_node,
            self.split_cluster,
            self.block_random_links,
            self.block_leader_links,
            self.limit_node_rate,
            self.limit_rate_and_kill_node,
            self.outlast_replacement,
            self.resume_on_majority,
            self.wipe_disk,
            self.wipe_disk_at_publication,
            self.roll_back_disk,
            self.corrupt_stopped_node,
            self.corrupt_running_node,
            self.change_membership,
            self.drain_node,
            self.change_capacities,
            self.limit_buffer_memory,
            self.revert_model,
            self.change_policy,
        ]
        if fault_names:
            self.faults = [getattr(self, name) for name in fault_names]

    def inject_faults(self, duration_seconds):
        """Inject every fault once, in random order, and continue until `duration_seconds` have passed."""
        deadline = time.monotonic() + duration_seconds
        for name in self.cluster.get_running_nodes():
            self.save_disk_image(name)
        fault_count = 0
        while fault_count < len(self.faults) or time.monotonic() < deadline:
            if fault_count % len(self.faults) == 0:
                self.random.shuffle(self.faults)
            fault, start = self.faults[fault_count % len(self.faults)], time.monotonic()
            details = fault()
            self.cluster.history.record_event("fault", name=fault.__name__, start=start, details=details)
            fault_count += 1
            time.sleep(self.random.choice([0, 0.3, 1, 2.5]))
        self.wait_until_healthy()

    def wait_until_healthy(self):
        if self.departing_node:

            def is_removed():
                status = self.cluster.get_status()
                return status and all(node["name"] != self.departing_node for node in status["nodes"])

            wait_until(is_removed, f"the removal of {self.departing_node}")
            self.cluster.kill_nodes([self.departing_node])
            self.departing_node = None
        return self.cluster.wait_until_ready()

    def hold_fault(self):
        time.sleep(self.random.uniform(0.2, 3))

    def choose_node(self):
        """Return the ledger's leader half of the time, and otherwise any node."""
        nodes = self.cluster.get_running_nodes()
        node = self.random.choice(nodes)
        if self.random.random() < 0.5 and (status := self.cluster.get_status()) and status["ledger_leader"] in nodes:
            return status["ledger_leader"]
        return node

    @contextlib.contextmanager
    def keep_killed(self, names, reboot_probability=0.5):
        """Each node's machine reboots with `reboot_probability`. Otherwise the node can resume on its boot record."""
        self.cluster.kill_nodes(names)
        for name in names:
            if self.reboot_random.random() < reboot_probability:
                self.cluster.remove_boot_record(name)
        yield
        for name in self.random.sample(names, len(names)):
            self.cluster.start_node(name)
            time.sleep(self.random.choice([0, 0, 0.5]))

    def restart_nodes(self, names, reboot_probability=0.5):
        with self.keep_killed(names, reboot_probability):
            self.hold_fault()
        return names

    def kill_node(self):
        return self.restart_nodes([self.choose_node()])

    def kill_all(self):
        return self.restart_nodes(self.cluster.get_running_nodes())

    def kill_majority(self):
        """Leave one node running, which is a minority of any set of voters."""
        survivor = self.choose_node()
        names = [name for name in self.cluster.get_running_nodes() if name != survivor]
        with self.keep_killed(names):
            start = time.monotonic()
            self.hold_fault()
            self.cluster.history.record_event("outage", start=start, has_quorum=False)
        return names

    def kill_gate_replicas(self):
        """Kill two replicas of a stripe that every submission needs. Only a substitute may end that outage."""
        replicas = self.wait_until_healthy()["gate"][0]["replicas"]
        names = self.random.sample(replicas, 2)
        with self.keep_killed(names):
            start = time.monotonic()
            time.sleep(2.5)
            end, status = time.monotonic(), self.cluster.get_status()
            if status and status["gate"][0]["replicas"] == replicas and not status["gate"][0].get("substitutes"):
                self.cluster.history.record_event("outage", start=start, end=end, has_quorum=True)
        return names

    def pause_nodes(self):
        names = sorted({self.choose_node() for _ in range(self.random.randint(1, 3))})
        for name in names:
            self.cluster.pause_node(name)
        self.hold_fault()
        for name in names:
            self.cluster.resume_node(name)
        return names

    def block_links(self, links, extra_seconds=1):
        self.cluster.set_blocked_links(links)
        time.sleep(extra_seconds)
        self.hold_fault()
        self.cluster.set_blocked_links([])
        return sorted(links)

    def list_links(self):
        nodes = self.cluster.get_running_nodes()
        return [(source, target) for source in nodes for target in nodes if source != target]

    def isolate_node(self):
        """Block the connections that a node opens, those that it accepts, or both. Sites still reach it."""
        node, ends = self.choose_node(), self.random.choice([[0], [1], [0, 1]])
        return self.block_links([link for link in self.list_links() if any(link[end] == node for end in ends)])

    def split_cluster(self):
        side = {self.choose_node(), self.random.choice(self.cluster.get_running_nodes())}
        return self.block_links([link for link in self.list_links() if (link[0] in side) != (link[1] in side)], 2.5)

    def block_random_links(self):
        return self.block_links([link for link in self.list_links() if self.random.random() < 0.35])

    def wait_for_publications(self, description):
        """Require three more versions. The last one's round opens during the fault."""

        def get_version():
            status = self.cluster.get_status()
            return status["version"] if status else 0

        first_version = wait_until(get_version, f"a ledger leader {description}")
        wait_until(lambda: get_version() > first_version + 2, f"publications {description}")

    def block_leader_links(self):
        """Require publications while the leader accepts no peer connections, or has no links to two other nodes."""
        leader, mode = self.wait_until_healthy()["ledger_leader"], self.random.choice(["inbound", "partial"])
        peers = self.random.sample([name for name in self.cluster.get_running_nodes() if name != leader], 2)
        if mode == "inbound":
            links = [link for link in self.list_links() if link[1] == leader]
        else:
            links = [link for peer in peers for link in ((leader, peer), (peer, leader))]
        self.cluster.set_blocked_links(links)
        start = time.monotonic()
        action = {"request_id": self.random.getrandbits(48), "action": {"action": "resume_rounds"}}
        wait_until(
            lambda: self.cluster.send_request(peers[0], "operator", "POST", "/v1/actions", action, 1)["status"] == 200,
            f"a ledger write through {peers[0]} while the links {links} are blocked",
        )
        self.cluster.history.record_event("failover", mode=mode, start=start)
        self.wait_for_publications(f"while the links {links} are blocked")
        self.cluster.set_blocked_links([])
        return links

    def limit_node_rate(self):
        """Require publications while one node is slow but alive."""
        name, rate = self.choose_node(), self.random.choice(SLOW_BYTES_PER_SECOND)
        with self.cluster.limit_peer_rate(name, rate):
            self.wait_for_publications(f"while {name} is limited to {rate} bytes a second")
        return name, rate

    def limit_rate_and_kill_node(self):
        """Require publications while one replica of the gate is slow and another is killed, so the slow one counts."""
        slow_node, killed_node = self.random.sample(self.wait_until_healthy()["gate"][0]["replicas"], 2)
        rate = self.random.choice(SLOW_BYTES_PER_SECOND)
        with self.cluster.limit_peer_rate(slow_node, rate):
            self.hold_fault()
            with self.keep_killed([killed_node]):
                self.wait_for_publications(f"while {slow_node} is slow and {killed_node} is killed")
        return slow_node, rate, killed_node

    def outlast_replacement(self):
        """Keep one node killed, paused or isolated until rounds have gone on and others have taken its stripes."""
        self.wait_until_healthy()
        name, mode = self.choose_node(), self.random.choice(["killed", "paused", "isolated"])

        def is_replaced():
            status = self.cluster.get_status()
            return status and any(node["name"] == name and node["stripe_count"] == 0 for node in status["nodes"])

        with self.keep_killed([name] if mode == "killed" else []):
            if mode == "paused":
                self.cluster.pause_node(name)
            elif mode == "isolated":
                self.cluster.set_blocked_links([link for link in self.list_links() if name in link])
            self.wait_for_publications(f"while {name} is {mode}")
            wait_until(is_replaced, f"the replacement of {name}, which is {mode}")
            self.cluster.set_blocked_links([])
            if mode == "paused":
                self.cluster.resume_node(name)
        return name, mode

    def resume_on_majority(self):
        """Reboot all nodes, and resume without one. The last restart ends the nodes' trust in their disks."""
        self.wait_until_healthy()
        name = self.choose_node()
        with self.keep_killed([name]):
            self.restart_nodes(self.cluster.get_running_nodes(), reboot_probability=1)
            self.cluster.require_command("cluster", "resume", "--no-disk-was-restored")
            self.wait_for_publications(f"after a resume without {name}")
        self.kill_all()
        return name

    def save_disk_image(self, name):
        image = self.cluster.directory / "images" / name
        if image.exists():
            shutil.rmtree(image)
        self.cluster.pause_node(name)
        shutil.copytree(self.cluster.get_data_directory(name), image)
        self.cluster.resume_node(name)

    @contextlib.contextmanager
    def damage_disk(self, name):
        """Kill the node, or in half of the cases all nodes, and yield its data directory before the restart."""
        with self.keep_killed(self.random.choice([[name], self.cluster.get_running_nodes()])):
            yield self.cluster.get_data_directory(name)

    def wipe_disk(self):
        self.wait_until_healthy()
        name = self.choose_node()
        with self.damage_disk(name):
            self.cluster.wipe_data_directory(name)
        return name

    def wipe_disk_at_publication(self):
        """Wipe one of the two replicas that published the gate, and kill the slow third before it can catch up."""
        *leading_replicas, third_replica = self.wait_until_healthy()["gate"][0]["replicas"]
        name = self.random.choice(leading_replicas)
        with self.cluster.limit_peer_rate(third_replica, min(SLOW_BYTES_PER_SECOND)):
            self.cluster.wait_for_next_version()
        with self.keep_killed([name, third_replica]):
            self.cluster.wipe_data_directory(name)
        return name, third_replica

    def roll_back_disk(self):
        self.wait_until_healthy()
        name = self.choose_node()
        image = self.cluster.directory / "images" / name
        if self.random.random() < 0.5 or not image.exists():
            self.save_disk_image(name)
            self.hold_fault()
        with self.damage_disk(name) as data_directory:
            shutil.rmtree(data_directory)
            shutil.copytree(image, data_directory)
        return name

    def corrupt_files(self, directory, can_truncate):
        """Flip bits in about half of the files under `directory`, or truncate them."""
        damaged_paths = []
        for path in sorted(directory.rglob("*")):
            # A running node deletes released files concurrently.
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                content = file.read()
                if not content or self.random.random() < 0.5:
                    continue
                damaged_paths.append(str(path.relative_to(directory)))
                if can_truncate and self.random.random() < 0.2:
                    file.truncate(self.random.randrange(len(content)))
                    continue
                for _ in range(self.random.choice([1, 20])):
                    offset = self.random.randrange(min(len(content), self.random.choice([64, len(content)])))
                    file.seek(offset)
                    file.write(bytes([content[offset] ^ 1 << self.random.randrange(8)]))
        return damaged_paths

    def corrupt_stopped_node(self):
        self.wait_until_healthy()
        with self.damage_disk(self.corruptible_node) as data_directory:
            return self.corruptible_node, self.corrupt_files(data_directory, can_truncate=True)

    def corrupt_running_node(self):
        """Leave the Raft log intact: damage to it would appear at a later start, beside another damaged disk."""
        self.wait_until_healthy()
        data_directory = self.cluster.get_data_directory(self.corruptible_node)
        paths = [self.corrupt_files(data_directory / part, can_truncate=False) for part in ("store", "ledger/archive")]
        return self.corruptible_node, paths

    def change_membership(self):
        """Add a node, and remove one if there is a spare. The next faults hit while stripes and votes move."""
        self.wait_until_healthy()
        old_nodes = self.cluster.get_running_nodes()
        [new_node] = self.cluster.provision_nodes(1)
        self.cluster.start_node(new_node)
        self.cluster.require_command("cluster", "add-node", new_node)
        if len(old_nodes) > INITIAL_NODE_COUNT or self.random.random() < 0.7:
            self.departing_node = self.random.choice([name for name in old_nodes if name != self.corruptible_node])
            self.cluster.require_command("cluster", "remove-node", self.departing_node)
        return {"added": new_node, "removed": self.departing_node}

    def drain_node(self):
        self.wait_until_healthy()
        name = self.choose_node()
        self.cluster.require_command("cluster", "drain-node", name)
        self.kill_node()
        self.cluster.require_command("cluster", "add-node", name)
        return name

    def change_capacities(self):
        """Halve one node's default capacity and double another's. The next faults hit while stripes move."""
        names = self.random.sample(self.cluster.get_running_nodes(), len(UNEQUAL_CAPACITIES))
        self.cluster.capacities |= dict(zip(names, UNEQUAL_CAPACITIES, strict=True))
        self.cluster.write_description()
        for name in names:
            self.restart_nodes([name])
        return dict(self.cluster.capacities)

    def limit_buffer_memory(self):
        """Require publications while up to three nodes have little buffer memory. It lasts until their next restart."""
        names = sorted({self.choose_node() for _ in range(3)})
        buffer_memory_bytes = self.random.choice(SMALL_BUFFER_MEMORY_BYTES)
        self.cluster.restart_with_buffer_memory(names, buffer_memory_bytes)
        self.wait_for_publications(f"while {names} have buffer_memory_bytes = {buffer_memory_bytes}")
        return names, buffer_memory_bytes

    def revert_model(self):
        """Retention can release the version first, in which case the command is refused."""
        version = self.random.choice(wait_until(self.cluster.get_status, "a ledger leader")["retained_versions"])
        result = self.cluster.run_command("model", "revert", "--version", version, timeout_seconds=60)
        self.cluster.history.record_event("revert", version=version, **result)
        return version

    def change_policy(self):
        gate_weighting, cap = self.random.choice(POLICIES)
        self.cluster.history.record_event("policy", policy={"gate_weighting": gate_weighting, "site_token_cap": cap})
        options = ["--gate-weighting", gate_weighting, "--site-token-cap", cap or "off"]
        self.cluster.require_command("settings", "set", *options)
        return gate_weighting, cap
