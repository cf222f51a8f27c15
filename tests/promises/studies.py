"""Three studies with overlapping sites on one cluster. Each has its own history, which must pass every check."""

import copy
import dataclasses
import functools
import itertools
import random
import shutil
import tomllib

from safetensors.numpy import save_file

from .cluster import MAX_STALENESS, Cluster
from .faults import FaultInjector
from .history import History
from .model import EXPERT_COUNT, SMALL_LAYOUT, Layout, compute_digests
from .observer import Observer
from .sites import Site

SITE_COUNT = 6
SITE_INDEXES = {"default": [0, 1, 2, 3], "sepsis": [0, 1, 4], "stroke": [0, 2, 4, 5], "transient": [1, 5]}
# Three studies begin with the same stripes, so a deletion that ignores the study would remove another's.
LAYOUTS = dict.fromkeys(SITE_INDEXES, SMALL_LAYOUT) | {"stroke": Layout(24, 40, SMALL_LAYOUT.stripe_bytes)}
STUDY_OPERATOR = "stroke-operator"
SHARED_STATE_NAMES = ("identity", "privacy-log", "reservations", "studies")
QUICK_FAULT_NAMES = ["kill_majority", "kill_gate_replicas", "wipe_disk", "revert_model"]


class StudySite(Site):
    """All studies of a site use one kit and one state directory."""

    def delete_state(self):
        """Delete this study's part."""
        directory = self.kit_path.with_suffix(".state")
        paths = [path for path in directory.iterdir() if not any(name in path.name for name in SHARED_STATE_NAMES)]
        for path in paths if self.cluster.name == "default" else [directory / "studies" / self.cluster.name]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.state_generation += 1


class Study(Cluster):
    """The cluster as one study's sites and operator use it. It shares the nodes with the other studies."""

    def __init__(self, cluster, name, seed, history):
        self.__dict__, self.name, self.history = copy.copy(cluster.__dict__), name, history
        self.layout, self.site_names = LAYOUTS[name], [f"site-{index:02}" for index in SITE_INDEXES[name]]
        self.outsiders = [f"site-{index:02}" for index in range(SITE_COUNT) if index not in SITE_INDEXES[name]]
        self.outsiders += [STUDY_OPERATOR] * (name != "stroke")
        self.sites = [StudySite(self, site, f"{seed}/{name}") for site in self.site_names]
        self.observer, self.random = Observer(self, f"{seed}/{name}"), random.Random(f"{seed}/{name}")
        (self.directory / f"{name}.csv").write_text("\n".join(["site", *self.site_names]))

    @classmethod
    def create_study(cls, cluster, name, seed, directory_name, *options):
        """Create a named study with paused rounds, and its history in a new subdirectory."""
        (cluster.directory / directory_name / "sites").mkdir(parents=True)
        study = cls(cluster, name, seed, History(cluster.directory / directory_name / "history.jsonl"))
        study.history.record_event("layout", layout=dataclasses.asdict(study.layout))
        save_file(study.layout.create_initial_weights(), cluster.directory / f"{name}.safetensors")
        cluster.require_command(
            *("study", "create", name, "--model", f"{name}.safetensors", "--sites", f"{name}.csv", *options),
            *("--stripe-bytes", study.layout.stripe_bytes, "--round-duration", "3s" if name == "stroke" else "2s"),
            *("--max-staleness", MAX_STALENESS, "--retained-rounds", cluster.retained_rounds),
            *("--outlier-count-factor", 0, "--outlier-rms-factor", 0),
        )
        study.require_command("round", "pause")
        return study

    def run_command(self, *arguments, **options):
        return super().run_command(*arguments, *["--study", self.name] * (arguments[0] != "cluster"), **options)

    def send_request(self, node, account, method, path, *arguments, **options):
        path = path.replace("/v1/", f"/v1/studies/{self.name}/", 1)
        return super().send_request(node, account, method, path, *arguments, **options)

    def probe_as_outsider(self, stop_event):
        """Send the requests of a member with the token of another study's site or operator."""
        paths = ["/v1/round", "/v1/versions/latest", "/v1/model", "/v1/evaluations", "/v1/status", "/v1/rounds/1"]
        pause_action = {"request_id": 1, "action": {"action": "pause_rounds"}}
        requests = [("GET", path) for path in paths] + [("POST", "/v1/actions", pause_action)]
        while not stop_event.wait(0.2):
            if nodes := self.get_running_nodes():
                node, account, request = map(self.random.choice, (nodes, self.outsiders, requests))
                self.history.record_event("probe", is_outsider=True, **self.send_request(node, account, *request))

    def list_tasks(self):
        observers = [self.observer.follow_versions, self.observer.poll_round, self.probe_as_outsider]
        return [site.run_until_stopped for site in self.sites] + observers

    def record_restore(self):
        """Record the state after a restore of the study's latest version. Other events are not in its history."""
        history, site = self.history, self.sites[0]
        outcome = {"backup_version": site.synced_version}
        self.history = History(history.path.with_name("restore-history.jsonl"))
        try:
            receipts = [it for name in self.site_names for it in self.require_command("receipts", name)["receipts"]]
            outcome["merged_ids"] = [receipt["submission_id"] for receipt in receipts if receipt["is_in_model"]]
            response = self.require_response(self.get_running_nodes()[0], self.outsiders[0], "GET", "/v1/round")
            self.require_command("round", "resume")
            site.sync_experts(range(EXPERT_COUNT))
            outcome |= {"version": site.synced_version, "digests": compute_digests(site.synced_weights)}
            outcome["new_receipt"] = site.submit_input(site.create_input(site.synced_version, [1]))["output"]
        finally:
            self.history = history
        history.record_event("study_restore", outsider_status=response["status"], **outcome)


def create_studies(cluster, seed):
    cluster.require_command("account", "add", STUDY_OPERATOR, "--role", "study_operator")
    config = tomllib.loads((cluster.directory / f"accounts/{STUDY_OPERATOR}.toml").read_text())
    cluster.tokens[STUDY_OPERATOR] = config["operator_token"]
    studies = [
        Study(cluster, "default", seed, cluster.history),
        Study.create_study(cluster, "sepsis", seed, "sepsis"),
        Study.create_study(cluster, "stroke", seed, "stroke", "--operators", STUDY_OPERATOR),
    ]
    cluster.require_command("study", "members", "--sites", "default.csv")
    for study in studies:
        for site in study.sites:
            site.disable_floors()
    return studies


def restore_cluster(cluster, studies):
    """Back up all studies, lose every disk, and restore them."""
    cluster.require_command("backup", "create", "backup")
    cluster.kill_nodes(names := cluster.get_running_nodes())
    cluster.forget_removed_nodes(names)
    for name in names:
        cluster.wipe_data_directory(name)
        cluster.start_node(name)
    cluster.require_command("backup", "restore", "backup")
    cluster.require_command("backup", "confirm")
    for study in studies:
        study.record_restore()


class StudyFaultInjector(FaultInjector):
    """Each fault follows the status of one study, so that study's `ready` must cover the data of all."""

    def __init__(self, studies, seed, finish_study, is_quick):
        """`finish_study` runs the final phase of a study."""
        super().__init__(studies[0], seed, QUICK_FAULT_NAMES if is_quick else None)
        self.studies, self.seed, self.finish_study, self.paused_study = studies, seed, finish_study, None
        self.transient_indexes = itertools.count()
        faults = [*self.faults, self.pause_study, self.run_transient_study]
        self.faults = [self.wrap_fault(fault) for fault in faults]

    def wrap_fault(self, fault):
        @functools.wraps(fault)
        def inject_fault():
            self.cluster = self.random.choice(self.studies)
            return fault()

        return inject_fault

    def wait_for_publications(self, description):
        """Require three more versions of every study that is not paused."""
        selected_study = self.cluster
        for study in (study for study in self.studies if study is not self.paused_study):
            self.cluster = study
            super().wait_for_publications(f"of study {study.name} {description}")
        self.cluster = selected_study

    def pause_study(self):
        self.paused_study = self.cluster
        self.cluster.require_command("round", "pause")
        with self.keep_killed([self.choose_node()]):
            self.wait_for_publications(f"while study {self.cluster.name} is paused")
        self.cluster.require_command("round", "resume")
        self.paused_study = None

    def delete_study(self, study):
        study.require_command("study", "finish")
        study.require_command("backup", "create", backup := study.history.path.with_name("backup"))
        self.studies[0].require_command("study", "delete", study.name, "--backup", backup)
        return backup

    def run_transient_study(self):
        """Create, run, delete and restore a fourth study, mostly with a node down. Its name is always the same."""
        self.wait_until_healthy()
        index = next(self.transient_indexes)
        with self.keep_killed([self.choose_node()]):
            study = Study.create_study(self.studies[0], "transient", f"{self.seed}/{index}", f"transient-{index}")
        self.finish_study(study)
        with self.keep_killed([self.choose_node()]):
            backup = self.delete_study(study)
            self.studies[0].require_command("study", "restore", backup)
        study.record_restore()
        shutil.rmtree(backup)
        self.delete_study(study)
