"""The fourth cluster's workload: six nodes in three zones, which lose two or three nodes during the sites' uploads.

Its sites keep their spools, because a round must wait for a chunk whose copies are all on nodes that are down.
"""

import contextlib
import itertools
import shutil
import time

from .cluster import ProgressError, wait_until
from .faults import FaultInjector
from .model import EXPERT_COUNT
from .sites import Site, create_kill_timer

ZONES = {f"node-{index}": f"zone-{index % 3}" for index in range(6)}
SITE_COUNT = 6
QUICK_PAIR_COUNT = 2
TRAINING_SECONDS = 1
# An upload then takes about half a second.
UPLINK_MBPS = 1
# Covers the detection of a failure, a substitute and a change of the voters.
REACTION_SECONDS = 6
# docs/guarantees.md promises to survive another failure a minute after a zone's.
SECOND_FAILURE_DELAY_SECONDS = 60


class PunctualSite(Site):
    """Submits once for each version. It syncs while it waits, which sends the chunks that the cluster lacks."""

    is_uploading = False

    def run_iteration(self, stop_event):
        experts = self.choose_experts()
        if not self.sync_experts(experts):
            return
        if not self.undecided_inputs and self.synced_version > self.highest_base:
            stop_event.wait(TRAINING_SECONDS)
            self.create_input(self.synced_version, experts)
        for submission_input in list(self.undecided_inputs.values()):
            self.is_uploading = True
            self.submit_input(submission_input, UPLINK_MBPS)
            self.is_uploading = False
        stop_event.wait(0.3)


def list_stripes(status):
    return status["gate"] + [stripe for expert in status["experts"] for stripe in expert["stripes"]]


def list_voters(status):
    return [node["name"] for node in status["nodes"] if node["is_voter"]]


class ZoneFaultInjector(FaultInjector):
    def __init__(self, cluster, seed, sites, is_quick):
        """With `is_quick`, it fails QUICK_PAIR_COUNT of the 15 pairs, and omits the faults that repeat a mechanism."""
        super().__init__(cluster, seed)
        self.sites = sites
        pairs = self.random.sample(list(itertools.combinations(ZONES, 2)), 15)
        self.pairs = itertools.cycle(pairs)
        self.faults = [self.lose_pair] * (QUICK_PAIR_COUNT if is_quick else len(pairs))
        self.faults += [self.lose_zone_and_node, self.restart_all_beside_dead_node]
        if not is_quick:
            self.faults += [self.flap_pair, self.restart_voters_beside_dead_pair, self.revert_beside_dead_pair] * 2
            self.faults += [self.wipe_node_beside_dead_pair, self.drain_node_beside_dead_pair] * 2
            self.faults += [self.start_former_majority, self.isolate_former_majority] * 2

    def wait_for_upload_peak(self):
        wait_until(lambda: 2 * sum(site.is_uploading for site in self.sites) >= len(self.sites), "the uploads", 0.01)
        time.sleep(self.random.uniform(0, 0.4))

    def choose_replicas(self, count=3):
        """Return `count` replicas of one stripe, in random order."""
        return self.random.sample(self.random.choice(list_stripes(self.wait_until_healthy()))["replicas"], count)

    @contextlib.contextmanager
    def keep_down(self, names, modes=("killed", "paused", "terminated")):
        """Fail `names` at the peak, require publications, and yield the mode. Stopped nodes start at the end."""
        mode = self.random.choice(modes)
        self.wait_for_upload_peak()
        start = time.monotonic()
        if mode == "paused":
            for name in names:
                self.cluster.pause_node(name)
        else:
            (self.cluster.kill_nodes if mode == "killed" else self.cluster.terminate_nodes)(names)
        self.cluster.history.record_event("failure", nodes=names, mode=mode, start=start)
        self.wait_for_publications(f"while {names} are {mode}")
        yield mode
        for name in names:
            (self.cluster.resume_node if name in self.cluster.processes else self.cluster.start_node)(name)

    def replace_disk(self, name, disk):
        if name in self.cluster.processes:
            self.cluster.kill_nodes([name])
        self.cluster.wipe_data_directory(name)
        if disk == "old":
            image = self.cluster.directory / "images" / name
            shutil.copytree(image, self.cluster.get_data_directory(name), dirs_exist_ok=True)

    def lose_pair(self):
        """One disk returns old or empty, or both if the nodes share a zone, and therefore no stripe."""
        self.wait_until_healthy()
        names, disk = self.random.sample(next(self.pairs), 2), self.random.choice(["intact", "old", "empty"])
        damaged_names = [name for name in names if ZONES[name] == ZONES[names[0]] and disk != "intact"]
        if self.random.random() < 0.5:
            self.save_disk_image(names[0])
        with self.keep_down(names) as mode:
            for name in damaged_names:
                self.replace_disk(name, disk)
        return names, mode, disk, damaged_names

    def lose_zone_and_node(self):
        self.wait_until_healthy()
        zone = ZONES[self.choose_node()]
        names = [name for name in ZONES if ZONES[name] == zone]
        with self.keep_down(names) as zone_mode:
            self.wait_for_voter_replacement(names)
            other_name = self.random.choice([name for name in ZONES if name not in names])
            with self.keep_down([other_name]) as node_mode:
                return zone, zone_mode, other_name, node_mode

    def wait_for_voter_replacement(self, names):
        deadline = time.monotonic() + SECOND_FAILURE_DELAY_SECONDS

        def have_lost_votes():
            status = self.cluster.get_status()
            return status and not set(names) & set(list_voters(status))

        wait_until(lambda: have_lost_votes() or time.monotonic() > deadline, f"{names} to lose their votes")

    def wait_until_node_is_ready(self, name):
        def is_ready():
            status = self.cluster.get_status()
            return status and any(node["name"] == name and node["ready"] for node in status["nodes"])

        wait_until(is_ready, f"{name} to be ready")

    def restart_all_beside_dead_node(self):
        self.wait_until_healthy()
        dead_name = self.choose_node()
        with self.keep_down([dead_name], ["killed"]):
            for name in self.random.sample(self.cluster.get_running_nodes(), len(ZONES) - 1):
                self.cluster.terminate_nodes([name])
                self.cluster.start_node(name)
                self.wait_until_node_is_ready(name)
            self.wait_for_publications(f"after a rolling restart without {dead_name}")
        return dead_name

    def restart_voters_beside_dead_pair(self):
        names = self.choose_replicas(2)
        with self.keep_down(names, ["killed"]):
            self.wait_for_voter_replacement(names)
            restarted_names = self.restart_nodes(
                self.random.sample(self.cluster.get_running_nodes(), self.random.randint(1, len(ZONES) - 2))
            )
            self.wait_for_publications(f"after a restart of {restarted_names} without {names}")
        return names, restarted_names

    def start_former_majority(self):
        """Two former voters run beside a third whose disk may precede their replacement. They must serve nothing."""
        third_name, *names = self.random.sample(list_voters(self.wait_until_settled()), 3)
        disk = self.random.choice(["intact", "old", "old", "empty"])
        self.save_disk_image(third_name)
        with self.keep_down(names, ["killed"]):
            self.wait_for_voter_replacement(names)
            self.wait_for_publications(f"after {names} have lost their votes")
            other_names = [name for name in self.cluster.get_running_nodes() if name != third_name]
            self.cluster.kill_nodes([third_name, *other_names])
            start = time.monotonic()
            if disk != "intact":
                self.replace_disk(third_name, disk)
            self.cluster.start_node(third_name)
        time.sleep(REACTION_SECONDS)
        self.cluster.history.record_event("outage", start=start, has_quorum=False)
        for name in other_names:
            self.cluster.start_node(name)
        return names, third_name, disk

    def isolate_former_majority(self):
        """Two voters are cut off until they lose their votes, and then a third joins their side. Sites reach all."""
        third_name, *names = self.random.sample(list_voters(self.wait_until_settled()), 3)
        self.cut_off_nodes(names)
        self.wait_for_publications(f"while {names} are cut off")
        self.wait_for_voter_replacement(names)
        self.cut_off_nodes([third_name, *names])
        time.sleep(REACTION_SECONDS)
        self.cluster.set_blocked_links([])
        return names, third_name

    def cut_off_nodes(self, names):
        self.wait_for_upload_peak()
        self.cluster.set_blocked_links([link for link in self.list_links() if (link[0] in names) != (link[1] in names)])

    def flap_pair(self):
        """Two replicas fail and return, together or in turns, around the time at which they get a substitute."""
        names = self.choose_replicas(2)
        for _ in range(6):
            paused_names = self.random.choice([names, names, names[:1], names[1:]])
            for name in paused_names:
                self.cluster.pause_node(name)
            time.sleep(self.random.uniform(0.5, 5))
            for name in paused_names:
                self.cluster.resume_node(name)
                time.sleep(self.random.uniform(0, 0.5))
        self.wait_for_publications(f"after {names} have flapped")
        return names

    def wipe_node_beside_dead_pair(self):
        """P1: what is acknowledged without two replicas has two copies too. The sites' spools must not be needed."""
        names = self.choose_replicas(2)
        with self.keep_down(names, ["killed"]):
            self.wait_for_upload_peak()
            wiped_name = self.choose_node()
            self.replace_disk(wiped_name, self.random.choice(["old", "empty"]))
            self.cluster.start_node(wiped_name)
            self.hold_fault()
        return names, wiped_name

    def revert_beside_dead_pair(self):
        names = self.choose_replicas(2)
        with self.keep_down(names):
            version = self.revert_model()
            self.wait_for_publications(f"after a revert without {names}")
        return names, version

    def drain_node_beside_dead_pair(self):
        """Drain a survivor or a substitute, and undo that after the pair's return."""
        names = self.choose_replicas(2)
        with self.keep_down(names, ["killed"]):
            drained_name = self.choose_node()
            self.cluster.require_command("cluster", "drain-node", drained_name)
            self.wait_for_publications(f"while {drained_name} drains without {names}")
        self.hold_fault()
        self.cluster.require_command("cluster", "add-node", drained_name)
        return names, drained_name

    def run_scripted_faults(self, site):
        """Rounds must be paused, and no other site may run."""
        self.kill_all_replicas(site)
        for has_spool in (True, False):
            self.withhold_only_copies(site, has_spool)
        self.wipe_surviving_replica(site)

    def wait_until_settled(self):
        def get_settled_status():
            status = self.wait_until_healthy()
            has_substitutes = any("substitutes" in problem for problem in status["problems"])
            return status if len(list_voters(status)) == len(ZONES) - 1 and not has_substitutes else None

        return wait_until(get_settled_status, "five voters and no substitutes")

    def choose_learner_replicas(self):
        """Return the learner and the other replicas of one of its stripes. The ledger has a quorum without them."""
        status = self.wait_until_settled()
        [learner] = set(ZONES) - set(list_voters(status))
        stripes = [stripe["replicas"] for stripe in list_stripes(status) if learner in stripe["replicas"]]
        return learner, *(name for name in self.random.choice(stripes) if name != learner)

    def kill_all_replicas(self, site):
        """No substitute can fetch that stripe's weights, so nothing may be acknowledged."""
        site.sync_experts(range(EXPERT_COUNT))
        submission_input = site.create_input(site.synced_version, range(EXPERT_COUNT))
        with self.keep_killed(self.choose_learner_replicas()):
            start = time.monotonic()
            site.submit_input(submission_input, should_kill=create_kill_timer(REACTION_SECONDS))
            self.cluster.history.record_event("outage", start=start, has_quorum=True)
        site.submit_input(submission_input)
        self.cluster.require_command("round", "close")

    def withhold_only_copies(self, site, has_spool):
        """Acknowledge a submission on two replicas, stop them, and close the round while `site` is away.

        With `has_spool`, the site's return must publish the round. Otherwise one replica's return must.
        """
        learner, *names = self.choose_learner_replicas()
        self.cluster.kill_nodes([learner])
        site.sync_experts(range(EXPERT_COUNT))
        version = site.synced_version
        if site.submit_input(site.create_input(version, range(EXPERT_COUNT)))["exit_status"] != 0:
            raise ProgressError(f"{site.name} is not acknowledged without {learner}")
        self.cluster.kill_nodes(names)
        self.cluster.start_node(learner)
        if not has_spool:
            site.delete_state()
        wait_until(lambda: self.close_round(version + 1), f"the close of round {version + 1} without {names}")
        time.sleep(REACTION_SECONDS)
        if not has_spool:
            site.sync_experts([0])

        def get_explaining_status():
            status = self.cluster.get_status()
            is_final = status and (status["version"] > version or any(site.name in it for it in status["problems"]))
            return status if is_final else None

        status = wait_until(get_explaining_status, f"the status to name {site.name}, whose chunks are on {names}")
        outcome = {"version": status["version"], "problems": status["problems"]}
        self.cluster.history.record_event("withheld_copies", site=site.name, base_version=version, **outcome)
        if not has_spool:
            self.cluster.start_node(names.pop())
        wait_until(
            lambda: site.sync_experts([0]) and site.synced_version > version,
            f"version {version + 1} without {names}, with has_spool={has_spool}",
        )
        for name in names:
            self.cluster.start_node(name)

    def close_round(self, round_number):
        action = {"action": "close_round", "round": round_number}
        body = {"request_id": self.random.getrandbits(48), "action": action}
        return self.cluster.send_request(self.choose_node(), "operator", "POST", "/v1/actions", body)["status"] == 200

    def wipe_surviving_replica(self, site):
        """P1: a submission that is acknowledged without two replicas survives the third's loss, without its spool."""
        survivor, *names = self.choose_replicas()
        site.sync_experts(range(EXPERT_COUNT))
        with self.keep_killed(names):
            site.submit_input(site.create_input(site.synced_version, range(EXPERT_COUNT)))
            site.delete_state()
            self.replace_disk(survivor, "empty")
            self.cluster.start_node(survivor)
        self.cluster.require_command("round", "close")
