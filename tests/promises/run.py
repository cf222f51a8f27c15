"""One run, on four clusters at once.

The small model's has a scripted phase that produces each verdict, a concurrent phase with faults, a final phase and a
restore. The large model's has the workload of `large.py` and the same final phase. So do the others,
with the workloads of `training.py` and `zones.py`. A fifth cluster, which runs on request, has that of `studies.py`.
"""

import contextlib
import functools
import multiprocessing
import shutil
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from .capacity import record_placement
from .cluster import PROGRESS_TIMEOUT_SECONDS, Cluster, ProgressError, wait_until
from .early import begin_uncommitted_submissions
from .faults import FaultInjector
from .history import History, load_events
from .large import LargeSite, LargeWorkload
from .model import EXPERT_COUNT, LARGE_LAYOUT, SMALL_LAYOUT, TRAINING_LAYOUT, compute_digests
from .observer import Observer
from .sites import Site
from .studies import SITE_COUNT as STUDIES_SITE_COUNT
from .studies import StudyFaultInjector, create_studies, restore_cluster
from .training import SITE_COUNT as TRAINING_SITE_COUNT
from .training import TrainingWorkload
from .zones import SITE_COUNT as ZONES_SITE_COUNT
from .zones import ZONES, PunctualSite, ZoneFaultInjector

CLUSTER_NAMES = ("small", "large", "training", "zones")
POLLER_COUNT = 3
LARGE_SITE_COUNT = 3


def recover_lost_chunks(cluster, contributors):
    """Delete every copy of round 1's chunks. It must publish once `contributors` sync, which uploads their spools."""
    names = cluster.get_running_nodes()
    cluster.kill_nodes(names)
    if not (paths := list(cluster.directory.glob("nodes/*/data/store/*.chunks"))):
        raise ProgressError("no file matches nodes/*/data/store/*.chunks")
    for path in paths:
        path.unlink()
    for name in names:
        cluster.start_node(name)

    def sync_contributors():
        for site in contributors:
            site.sync_experts(range(EXPERT_COUNT))
        return close.done()

    with ThreadPoolExecutor(1) as executor:
        close = executor.submit(cluster.require_command, "round", "close")
        wait_until(sync_contributors, "round 1 to publish from the spools")
        close.result()


def run_scripted_phase(cluster, sites, observer):
    """Publish versions 1 to 4 with paused rounds. Version 4 reverts to version 1."""

    def submit_deltas(site, base_version, experts, **options):
        submit = site.submit_input(site.create_input(base_version, experts, **options))
        node = cluster.get_running_nodes()[0]
        cluster.history.record_event("read", **cluster.require_response(node, site.name, "GET", "/v1/round"))
        return submit["output"]

    def inspect_version(version):
        observer.audit_version(version)
        observer.inspect_round(version, cluster.require_response)
        first.sync_experts(range(EXPERT_COUNT))
        second.sync_experts(range(EXPERT_COUNT), weights_format="quantized")

    first, second, third = sites[:3]
    first.sync_experts(range(EXPERT_COUNT))
    source_receipt = submit_deltas(first, 0, [0, 1], encoding="lossless", scale=1e-3)
    first.submit_input(first.inputs[0])
    submit_deltas(first, 0, [0])  # duplicate
    submit_deltas(third, 0, [1, 2], encoding="quantized")
    submit_deltas(second, 2, [0])  # unknown_base
    recover_lost_chunks(cluster, [first, third])
    inspect_version(1)
    submit_deltas(second, 0, [0, 3])  # deferred
    submit_deltas(second, 1, [3])
    uncommitted = begin_uncommitted_submissions(cluster, source_receipt["submission_id"], sites[3].name)
    cluster.require_command("round", "close")
    inspect_version(2)
    for submission in uncommitted:
        submission.record_outcome()
    second.submit_input(second.inputs[0])  # The refusal is final although its base is now published.
    submit_deltas(sites[3], 0, [0])  # stale_base
    submit_deltas(first, 2, [4])
    revert = cluster.run_command("model", "revert", "--version", 1, timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
    cluster.history.record_event("revert", version=1, **revert)
    submit_deltas(third, 3, [0])  # stale_base, because of the revert
    first.sync_experts(range(EXPERT_COUNT))


def run_fault_phase(cluster, sites, observer, injector, duration_seconds):
    tasks = [site.run_until_stopped for site in sites] + [observer.follow_versions]
    tasks += [observer.poll_round] * POLLER_COUNT
    cluster.require_command("round", "resume")
    run_tasks_during_faults(tasks, injector, duration_seconds)


def run_tasks_during_faults(tasks, injector, duration_seconds):
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, stop_event) for task in tasks]
        try:
            injector.inject_faults(duration_seconds)
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def run_final_phase(cluster, sites, observer):
    """Require a verdict for every input, and a publication by the round's timer alone."""

    def is_everything_published():
        status = cluster.get_status()
        return status and status["acknowledged_count"] == 0 and status["closing_round"] is None

    cluster.require_command("round", "resume")
    with ThreadPoolExecutor(len(sites)) as executor:
        list(executor.map(Site.finish_submissions, sites))
    wait_until(is_everything_published, "the publication of every acknowledged submission")
    cluster.require_command("round", "pause")
    for site in sites:
        site.sync_experts(range(EXPERT_COUNT))
    record_placement(cluster)
    observer.collect_final_state()


def repair_lost_record(cluster):
    """Damage every copy of the rounds' records on the running nodes, and repair round 1's from the backup."""

    def read_record():
        return [cluster.require_response(it, "auditor", "GET", "/v1/rounds/1") for it in cluster.get_running_nodes()]

    def is_loss_reported():
        return any("round-1" in problem for problem in (cluster.get_status() or {}).get("problems", []))

    for path in cluster.directory.glob("nodes/*/data/ledger/archive/*"):
        # A running node deletes released files concurrently.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            content = file.read()
            file.seek(0)
            file.write(content.replace(b"contributions", b"CONTRIBUTIONS"))
    lost_statuses = [response["status"] for response in read_record()]
    wait_until(is_loss_reported, "the status to name the lost record round-1")
    cluster.require_command("backup", "repair", "backup")
    records = [response["output"] for response in read_record()]
    cluster.history.record_event("repair", lost_statuses=lost_statuses, records=records)


def run_restore_phase(cluster, sites, observer):
    """Back up, publish one more round, revoke a site, lose every disk and restore. Then one node's old disk returns.

    Its events have their own history.
    """
    site, revoked_site = sites[0], sites[-1].name
    cluster.require_command("backup", "create", "backup")
    repair_lost_record(cluster)
    backup_version = site.synced_version
    main_history = cluster.history
    cluster.history = History(cluster.directory / "restore-history.jsonl")
    try:
        site.submit_input(site.create_input(backup_version, [0]))
        discarded_version = cluster.require_command("round", "close")["version"]
        site.sync_experts([0])
        cluster.require_command("account", "revoke", revoked_site)
        names, old_leader = cluster.get_running_nodes(), cluster.wait_until_ready()["ledger_leader"]
        cluster.kill_nodes(names)
        cluster.forget_removed_nodes(names)
        old_disk = shutil.copytree(cluster.get_data_directory(old_leader), cluster.directory / "old-disk")
        for name in names:
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.start_node(name)
        cluster.require_command("backup", "restore", "backup")
        unconfirmed_status = cluster.send_request(names[0], site.name, "GET", "/v1/round")["status"]
        cluster.require_command("backup", "confirm")
        site.sync_experts(range(EXPERT_COUNT))
        outcome = {"version": site.synced_version, "digests": compute_digests(site.synced_weights)}
        outcome["unconfirmed_status"] = unconfirmed_status
        outcome["stored_receipt"] = site.submit_input(site.inputs[-1])["output"]
        cluster.wait_until_ready()
        cluster.kill_nodes(names)
        shutil.rmtree(cluster.get_data_directory(old_leader))
        old_disk.rename(cluster.get_data_directory(old_leader))
        for name in names:
            cluster.start_node(name)
        responses = [cluster.require_response(name, site.name, "GET", "/v1/round") for name in [old_leader, *names]]
        outcome["served_versions"] = [response["output"].get("version") for response in responses]
        outcome["revoked_status"] = cluster.require_response(old_leader, revoked_site, "GET", "/v1/round")["status"]
        cluster.wait_until_ready()
        site.delete_state()
        outcome["discarded_receipt"] = site.submit_input(site.inputs[-1])["output"]
        outcome["new_receipt"] = site.submit_input(site.create_input(outcome["version"], [1]))["output"]
    finally:
        cluster.history = main_history
    main_history.record_event("restore", backup_version=backup_version, discarded_version=discarded_version, **outcome)
    for submission_id, manifest in observer.manifests.items():
        if manifest["site"] != revoked_site:
            observer.repeat_begin(names[0], submission_id, cluster.require_response)


@contextlib.contextmanager
def supervise_cluster(cluster):
    """Record a `ProgressError` as a stall, and stop the cluster in any case."""
    try:
        yield
    except ProgressError as error:
        cluster.history.record_event("stall", message=str(error))
    finally:
        cluster.stop_cluster()


def record_small_history(binary, directory, seed, site_count, duration_seconds):
    """Run a cluster in the new `directory` and return its events. A `duration_seconds` of None skips the faults."""
    directory.mkdir()
    cluster = Cluster(binary, directory, History(directory / "history.jsonl"), site_count, SMALL_LAYOUT)
    sites = [Site(cluster, name, seed) for name in cluster.site_names]
    observer = Observer(cluster, seed)
    if seed % 2 == 0:
        cluster.capacities = {"node-1": 50, "node-3": 150}
    with supervise_cluster(cluster):
        cluster.create_cluster(seed, retained_rounds=2 + seed % 3, replace_node_after="6s")
        run_scripted_phase(cluster, sites, observer)
        if duration_seconds is not None:
            run_fault_phase(cluster, sites, observer, FaultInjector(cluster, seed), duration_seconds)
        run_final_phase(cluster, sites, observer)
        observer.scan_node_files()
        run_restore_phase(cluster, sites, observer)
    return load_events(cluster.history.path)


def record_large_history(binary, directory, seed, duration_seconds):
    """Run a cluster in the new `directory` and return its events."""
    directory.mkdir()
    history = History(directory / "history.jsonl")
    cluster = Cluster(binary, directory, history, LARGE_SITE_COUNT, LARGE_LAYOUT, has_api_relays=True)
    sites = [LargeSite(cluster, name, seed) for name in cluster.site_names]
    observer = Observer(cluster, seed)
    with supervise_cluster(cluster):
        cluster.create_cluster(seed, retained_rounds=2, replace_node_after="1h")
        LargeWorkload(cluster, sites, observer, seed).run_workload(duration_seconds)
        run_final_phase(cluster, sites, observer)
    return load_events(history.path)


def record_training_history(binary, directory, seed, duration_seconds):
    """Run a cluster in the new `directory` and return its events. It retains every version."""
    directory.mkdir()
    cluster = Cluster(binary, directory, History(directory / "history.jsonl"), TRAINING_SITE_COUNT, TRAINING_LAYOUT)
    observer, workload = Observer(cluster, seed), TrainingWorkload(cluster, seed)
    with supervise_cluster(cluster):
        cluster.create_cluster(seed, retained_rounds=1000, replace_node_after="1h", refuses_outliers=True)
        workload.run_scripted_phase()
        with workload.run_training_sites():
            injector = FaultInjector(cluster, seed, workload.FAULT_NAMES)
            run_fault_phase(cluster, workload.sites, observer, injector, duration_seconds)
        run_final_phase(cluster, workload.sites, observer)
        workload.record_results(observer.markers)
    return load_events(cluster.history.path)


def record_zones_history(binary, directory, seed, duration_seconds):
    """Run a cluster in the new `directory` and return its events. With an even `seed`, stripes leave failed nodes."""
    directory.mkdir()
    cluster = Cluster(binary, directory, History(directory / "history.jsonl"), ZONES_SITE_COUNT, SMALL_LAYOUT)
    cluster.zones = ZONES
    sites, observer = [PunctualSite(cluster, name, seed) for name in cluster.site_names], Observer(cluster, seed)
    with supervise_cluster(cluster):
        cluster.create_cluster(seed, retained_rounds=2, replace_node_after="1h" if seed % 2 else "10s")
        injector = ZoneFaultInjector(cluster, seed, sites, is_quick=not duration_seconds)
        injector.run_scripted_faults(sites[0])
        run_fault_phase(cluster, sites, observer, injector, duration_seconds)
        run_final_phase(cluster, sites, observer)
    return load_events(cluster.history.path)


def record_study_histories(binary, directory, seed, duration_seconds):
    """Run three studies on a cluster in the new `directory`, and return the events of each, by its subdirectory."""

    def finish_study(study):
        run_final_phase(study, study.sites, study.observer)

    directory.mkdir()
    cluster = Cluster(binary, directory, History(directory / "history.jsonl"), STUDIES_SITE_COUNT, SMALL_LAYOUT)
    with supervise_cluster(cluster):
        cluster.create_cluster(seed, retained_rounds=2, replace_node_after="6s")
        studies = create_studies(cluster, seed)
        injector = StudyFaultInjector(studies, seed, finish_study, is_quick=not duration_seconds)
        tasks = [task for study in studies for task in study.list_tasks()]
        for study in studies:
            study.require_command("round", "resume")
        run_tasks_during_faults(tasks, injector, duration_seconds)
        with ThreadPoolExecutor(len(studies)) as executor:
            list(executor.map(finish_study, studies))
        studies[0].observer.scan_node_files()
        restore_cluster(cluster, studies)
    paths = sorted(directory.glob("**/history.jsonl"))
    return {str(path.parent.relative_to(directory.parent)): load_events(path) for path in paths}


def record_histories(binary, directory, seed, site_count, duration_seconds, cluster_names=CLUSTER_NAMES):
    """Run the named clusters and return their events, by the name of their subdirectory."""
    recorders = {
        "small": functools.partial(record_small_history, site_count=site_count),
        "large": record_large_history,
        "training": record_training_history,
        "zones": record_zones_history,
        "studies": record_study_histories,
    }
    # In threads, the sites of one cluster would delay the kills of another.
    with ProcessPoolExecutor(len(cluster_names), multiprocessing.get_context("spawn")) as executor:
        futures = {
            name: executor.submit(recorders[name], binary, directory / name, seed, duration_seconds=duration_seconds)
            for name in cluster_names
        }
        histories = {name: future.result() for name, future in futures.items()}
    study_histories = histories.pop("studies", {})
    return histories | study_histories
