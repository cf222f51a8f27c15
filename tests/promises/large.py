"""The workload of submissions above 64 MiB, which begin before their spool is written, and of a slow node.

A submit with a `transfer` event runs alone, so the bytes that the API relays count meanwhile are that command's own.
"""

import contextlib
import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import KILL_POLL_SECONDS, PROGRESS_TIMEOUT_SECONDS, wait_until
from .history import select_events
from .model import EXPERT_COUNT
from .sites import Site, create_kill_timer

LARGE_EXPERT_COUNT = 8
# The low rate makes the node lag behind the others. The high rate lets a submission that needs the node finish.
LAGGING_BYTES_PER_SECOND = 4_000_000
REQUIRED_BYTES_PER_SECOND = 16_000_000
# More than a command's handshakes and JSON requests, and less than any chunk of an expert.
MIN_UPLOAD_BYTES = 100_000
# A few stripes, which is less than one site has in flight.
SMALL_BUFFER_MEMORY_BYTES = 4 << 20
KILL_POINTS = ["timer", "early_chunk", "spool", "first_chunk", "upload", "commit"]
RECOVERIES = ["resume", "resume", "resume_next_round", "lose_spool", "lose_state", "retrain"]
NODE_FAULTS = [[], [], ["slow"], ["killed"], ["slow", "killed"]]


def list_missing_reactions(samples):
    """Return the documented reactions to a slow node that none of the `slow_node` events in `samples` shows."""
    reactions = {
        "the status names it": lambda sample: any(
            problem.startswith(f"{sample['node']} ") and "sites avoid it" in problem for problem in sample["problems"]
        ),
        "moefed-slow-nodes lists it": lambda sample: str(sample["node_id"]) in (sample["header"] or "").split(","),
        "another node leads the ledger": lambda sample: sample["ledger_leader"] not in (sample["node"], None),
        "a site avoids it": lambda sample: sample["is_acknowledged"] and sample["received_bytes"] < MIN_UPLOAD_BYTES,
    }
    return [description for description, is_shown in reactions.items() if not any(map(is_shown, samples))]


def list_resumptions(events):
    """Return the first two `transfer` events of each input whose first submit was killed and whose state was kept."""
    resumptions = []
    for recovery in select_events(events, "recovery", name="resume"):
        first, second, *_ = [*select_events(events, "transfer", input_id=recovery["input_id"]), None]
        if first["exit_status"] == "killed" and second and second["exit_status"] == 0:
            resumptions.append((first, second))
    return resumptions


def list_kill_stages(events):
    """Yield how far each input's first submit had come when it was killed. It shows what a run has exercised."""
    first_transfers = {event["input_id"]: event for event in reversed(select_events(events, "transfer"))}
    for transfer in first_transfers.values():
        if transfer["exit_status"] == "killed":
            spool = "complete" if transfer["has_complete_spool"] else "partial" if transfer["spooled_bytes"] else "no"
            yield f"{spool} spool, {'some' if transfer['sent_bytes'] > MIN_UPLOAD_BYTES else 'no'} chunks sent"


def generate_shuffled_cycles(generator, items):
    while True:
        yield from generator.sample(items, len(items))


@contextlib.contextmanager
def restrict_to_one_core(generator):
    """Restrict the commands that this thread starts. On more cores a spool is complete before any chunk is sent."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [generator.choice(sorted(cores))])
    yield
    os.sched_setaffinity(0, cores)


class LargeSite(Site):
    ENCODINGS = ("lossless", "lossless", "lossless", "raw", "bf16")
    # These values keep the sums of `merge_tensor` within int64.
    MAX_TOKEN_COUNTS = (3, 5000)
    DELTA_SCALES = (1e-3,)
    DELTA_SCALE_WEIGHTS = (1,)

    def create_large_input(self, **options):
        self.sync_experts(range(EXPERT_COUNT))
        experts = sorted(self.random.sample(range(EXPERT_COUNT - 1), LARGE_EXPERT_COUNT))
        return self.create_input(self.synced_version, experts, **options)

    def get_spool_directory(self):
        return self.directory / f"{self.name}.state" / "spool"

    def get_spool_sizes(self):
        sizes = {}
        for path in self.get_spool_directory().glob("*"):
            # A running command renames and deletes files concurrently.
            with contextlib.suppress(FileNotFoundError):
                sizes[path.name] = path.stat().st_size
        return sizes

    def submit_large_input(self, submission_input, kill_point=None):
        """Submit, with a SIGKILL at `kill_point`, and return the `transfer` event with its sent and spooled bytes."""
        initial_bytes, old_files = self.cluster.get_api_bytes(), self.get_spool_sizes()
        fraction = self.random.random()

        def get_sent_bytes():
            return (self.cluster.get_api_bytes() - initial_bytes).total()

        def get_spooled_bytes():
            return sum(size for name, size in self.get_spool_sizes().items() if name not in old_files)

        def has_complete_spool():
            return any(name.endswith(".entry") for name in self.get_spool_sizes().keys() - old_files.keys())

        early_bytes = 0

        def has_sent_from_spool(min_bytes):
            """Leave out the early chunks, which are sent before the begin and while the spool is empty."""
            nonlocal early_bytes
            sent_bytes = get_sent_bytes()
            if not get_spooled_bytes():
                early_bytes = sent_bytes
            return sent_bytes - early_bytes > min_bytes

        should_kill = {
            None: None,
            "timer": create_kill_timer(fraction**2),
            "early_chunk": lambda _: get_sent_bytes() > MIN_UPLOAD_BYTES + fraction * 5e6,
            "spool": lambda _: get_spooled_bytes() > fraction * 30e6,
            "first_bytes": lambda _: has_sent_from_spool(MIN_UPLOAD_BYTES),
            "first_chunk": lambda _: has_sent_from_spool(MIN_UPLOAD_BYTES + fraction * 5e6),
            "upload": lambda _: (
                has_sent_from_spool(MIN_UPLOAD_BYTES) and get_sent_bytes() > fraction * get_spooled_bytes()
            ),
            "commit": lambda _: (
                has_sent_from_spool(0)
                # A bf16 submission has only 24.5 MB.
                and (has_complete_spool() or get_sent_bytes() > 30e6)
                and get_sent_bytes() > (0.9 + 0.1 * fraction) * get_spooled_bytes()
            ),
        }[kill_point]
        with restrict_to_one_core(self.random) if kill_point else contextlib.nullcontext():
            submit = self.submit_input(submission_input, should_kill=should_kill)
        return self.cluster.history.record_event(
            "transfer",
            **{key: submit[key] for key in ("input_id", "state_generation", "exit_status")},
            kill_point=kill_point,
            sent_bytes=get_sent_bytes(),
            spooled_bytes=get_spooled_bytes(),
            encoding=submission_input["encoding"],
            has_complete_spool=has_complete_spool(),
        )


class LargeWorkload:
    def __init__(self, cluster, sites, observer, seed):
        self.cluster, self.sites, self.observer = cluster, sites, observer
        self.random = random.Random(f"{seed}/large")
        self.recoveries = generate_shuffled_cycles(self.random, RECOVERIES)
        self.node_faults = generate_shuffled_cycles(self.random, NODE_FAULTS)

    def run_workload(self, duration_seconds):
        """Run the fixed cases, then random ones until `duration_seconds` have passed. Rounds must be paused."""
        deadline = time.monotonic() + duration_seconds
        self.observe_slow_node()
        for site, kill_point in zip(self.sites, ["spool", "first_chunk", "commit"], strict=False):
            submission_input = site.create_large_input()
            site.submit_large_input(submission_input, kill_point)
            self.recover_submission(site, submission_input, "resume")
        self.publish_round(killed_node_count=1)
        self.resume_partial_spool_after_sync()
        # The cases above and the random rounds keep all of `duration_seconds`.
        remaining_seconds = deadline - time.monotonic()
        self.run_early_chunk_round()
        for encoding in ("lossless", "bf16"):
            self.kill_submit_at_commit(encoding)
        deadline = time.monotonic() + remaining_seconds
        while time.monotonic() < deadline:
            self.run_random_round()

    def publish_round(self, killed_node_count):
        """Kill nodes as soon as a round is published, when a third replica can still be merging, and export it."""
        if not self.cluster.require_response("node-0", "operator", "GET", "/v1/round")["output"]["acknowledged_count"]:
            return
        names = self.random.sample(self.cluster.get_running_nodes(), killed_node_count)
        version = self.cluster.require_command("round", "close")["version"]
        self.cluster.kill_nodes(names)
        if killed_node_count <= 1:
            self.observer.export_version(version)
        for name in names:
            self.cluster.start_node(name)
        self.observer.export_version(version)
        self.cluster.wait_until_ready()

    def observe_slow_node(self):
        """Limit the ledger leader's rate, and submit until each documented reaction has been seen once."""
        status = self.cluster.wait_until_ready()
        [node] = [node for node in status["nodes"] if node["name"] == status["ledger_leader"]]
        other_node = next(name for name in self.cluster.get_running_nodes() if name != node["name"])
        deadline, samples = time.monotonic() + PROGRESS_TIMEOUT_SECONDS, []
        with self.cluster.limit_peer_rate(node["name"], LAGGING_BYTES_PER_SECOND):
            while list_missing_reactions(samples) and time.monotonic() < deadline:
                site = self.sites[len(samples) % len(self.sites)]
                submission_input = site.create_large_input()
                initial_bytes = self.cluster.get_api_bytes()
                transfer = site.submit_large_input(submission_input)
                received_bytes = (self.cluster.get_api_bytes() - initial_bytes)[node["name"]]
                response = self.cluster.require_response(other_node, site.name, "GET", "/v1/round")
                status = self.cluster.require_command("status")
                sample = {
                    "node": node["name"],
                    "node_id": node["id"],
                    "is_acknowledged": transfer["exit_status"] == 0,
                    "received_bytes": received_bytes,
                    "header": response["slow_nodes"],
                    "problems": status["problems"],
                    "ledger_leader": status["ledger_leader"],
                }
                samples.append(self.cluster.history.record_event("slow_node", **sample))
                if site is self.sites[-1] or not list_missing_reactions(samples):
                    self.observer.export_version(self.cluster.require_command("round", "close")["version"])
        self.publish_round(killed_node_count=0)
        self.cluster.wait_until_ready()

    def resume_partial_spool_after_sync(self):
        """Kill a submit while it fills its spool, and sync a newer version of its experts before it is repeated."""
        site, other_site, *_ = self.sites
        submission_input = site.create_large_input(is_base_dependent=True)
        site.submit_large_input(submission_input, "first_bytes")
        other_site.submit_large_input(other_site.create_large_input())
        self.publish_round(killed_node_count=0)
        self.recover_submission(site, submission_input, "resume_next_round")
        self.publish_round(killed_node_count=0)

    def kill_submit_at_commit(self, encoding):
        """A command can exit between two polls of its kill point, so new inputs are submitted until one is killed."""
        site, *_ = self.sites

        def is_submit_killed():
            submission_input = site.create_large_input(encoding=encoding)
            transfer = site.submit_large_input(submission_input, "commit")
            self.recover_submission(site, submission_input, "resume")
            self.publish_round(killed_node_count=0)
            return transfer["exit_status"] == "killed" and transfer["has_complete_spool"]

        wait_until(is_submit_killed, f"the kill of a {encoding} submit at its commit")

    def run_early_chunk_round(self):
        """Kill a site, then two nodes, while early chunks are held. The other three nodes have little buffer memory.

        The killed site trains again, so the nodes hold early chunks of deltas that must not count.
        """
        start, nodes = time.monotonic(), self.cluster.get_running_nodes()
        self.random.shuffle(nodes)
        killed_nodes, limited_nodes = nodes[:2], nodes[2:]
        self.cluster.restart_with_buffer_memory(limited_nodes, SMALL_BUFFER_MEMORY_BYTES)
        self.cluster.wait_until_ready()
        self.sites[0].submit_large_input(self.sites[0].create_large_input(), "early_chunk")
        inputs = [site.create_large_input() for site in self.sites]
        initial_bytes = self.cluster.get_api_bytes()
        with ThreadPoolExecutor(len(self.sites)) as executor:
            futures = [executor.submit(site.submit_input, it) for site, it in zip(self.sites, inputs, strict=True)]
            while (self.cluster.get_api_bytes() - initial_bytes).total() < 5e6 and not futures[0].done():
                time.sleep(KILL_POLL_SECONDS)
            self.cluster.kill_nodes(killed_nodes)
            for name in killed_nodes:
                self.cluster.start_node(name)
            for future in futures:
                future.result()
        self.cluster.history.record_event(
            "fault", name="early_chunks", start=start, details=[killed_nodes, limited_nodes]
        )
        self.publish_round(killed_node_count=0)
        for name in limited_nodes:
            self.cluster.kill_nodes([name])
            self.cluster.start_node(name)
        self.cluster.wait_until_ready()

    def recover_submission(self, site, submission_input, recovery, kill_point=None):
        """Apply one of `RECOVERIES` to a killed submit, and submit again until there is a verdict."""
        if recovery == "resume_next_round":
            site.sync_experts(range(EXPERT_COUNT))
        elif recovery == "lose_spool":
            # A command that was killed early has not created the directory.
            shutil.rmtree(site.get_spool_directory(), ignore_errors=True)
        elif recovery in ("lose_state", "retrain"):
            site.delete_state()
        self.cluster.history.record_event("recovery", input_id=submission_input["input_id"], name=recovery)
        if recovery == "retrain":
            submission_input = site.create_large_input()
        if kill_point:
            site.submit_large_input(submission_input, kill_point)
        site.submit_large_input(submission_input)

    @contextlib.contextmanager
    def inject_node_fault(self, fault):
        slow_node, killed_node = self.random.sample(self.cluster.get_running_nodes(), 2)
        start = time.monotonic()
        with contextlib.ExitStack() as stack:
            if "slow" in fault:
                rate = REQUIRED_BYTES_PER_SECOND if "killed" in fault else LAGGING_BYTES_PER_SECOND
                stack.enter_context(self.cluster.limit_peer_rate(slow_node, rate))
            yield lambda: self.cluster.kill_nodes([killed_node] if "killed" in fault else [])
        if "killed" in fault:
            self.cluster.start_node(killed_node)
        if fault:
            self.cluster.history.record_event("fault", name=fault, start=start, details=[slow_node, killed_node])

    def run_random_round(self):
        """Kill every site's submit. A node can be slow throughout, and another is killed before the recoveries."""
        cases = [(site, site.create_large_input(), next(self.recoveries)) for site in self.sites]
        late_cases = [case for case in cases if case[-1] == "resume_next_round"]
        with self.inject_node_fault(next(self.node_faults)) as kill_node:
            for site, submission_input, _ in cases:
                site.submit_large_input(submission_input, self.random.choice(KILL_POINTS))
            kill_node()
            for case in cases:
                if case not in late_cases:
                    self.recover_submission(*case, kill_point=self.random.choice([None, None, "timer"]))
        self.publish_round(killed_node_count=self.random.choice([0, 1, 1, 2, 5]))
        for case in late_cases:
            self.recover_submission(*case)
        if late_cases:
            self.publish_round(killed_node_count=0)
