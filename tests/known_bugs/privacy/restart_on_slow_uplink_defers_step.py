"""PB5: on a slow uplink, a restart during the passes defers the step, although half of the round is left.

The upload takes about half of the round, so the release time is early. Two sites are killed before it and restart at
the same time, one after its passes and one during them. A deferral is allowed for the first if it sends its charged
upload of 13.8 s before any round, as it normally does, and for the second if its passes have ended in the
round's last quarter. `test_restart_on_slow_uplink_meets_the_deadline` allows neither, on a simulated clock.
The control has no restart.
"""

import itertools
import multiprocessing
import signal
import time

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, set_epsilon, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch

ROUND_SECONDS, HIDDEN_WIDTH = 30, 20000


def train_site(config_path, may_start, kill_point, has_resumed, trained_at):
    model = ClinicModel(hidden_width=HIDDEN_WIDTH)

    def compute_loss(records):
        if kill_point == "during":
            signal.raise_signal(signal.SIGKILL)
        return model.compute_loss(records)

    may_start.wait()
    policy = moefed.torch.UploadPolicy(encoding="lossless")
    with moefed.torch.Site(config_path, model, policy, max_uplink_mbps=2) as site:
        for training_round in site.iterate_rounds(1):
            if site.resumed_receipts:
                has_resumed.set()
                break
            training_round.train_patients(create_patients(20), compute_loss)
            trained_at.value = time.monotonic()
            print(
                f"{site.client.name} plans an upload of {training_round.get_selection().link_seconds:.1f} s", flush=True
            )
            if kill_point == "after":
                signal.raise_signal(signal.SIGKILL)
            training_round.submit()


def start_sites(config_paths, may_start, kill_points=(None, None)):
    arguments = (
        (path, may_start, it, has_resumed, trained_at) for path, it in zip(config_paths, kill_points, strict=True)
    )
    processes = [context.Process(target=train_site, args=it, daemon=True) for it in arguments]
    for process in processes:
        process.start()
    return processes


def wait_for_exit_codes(processes):
    for process in processes:
        process.join(120)
    return [process.exitcode for process in processes]


if __name__ == "__main__":
    is_control, context = parse_control_flag(__doc__), multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["moefed.torch", "torch._dynamo"])
    may_start, may_restart, has_resumed = (context.Event() for _ in range(3))
    model, trained_at = ClinicModel(hidden_width=HIDDEN_WIDTH), context.RawValue("d")
    with start_cluster(model, site_count=3, round_duration=f"{ROUND_SECONDS}s") as cluster:
        # In a paused round, a site plans for a whole period, however long its start and its test of the uplink take.
        cluster.run_command("round", "pause")
        config_paths = [set_epsilon(cluster, 1000, index) for index in range(2)]
        processes = start_sites(config_paths, may_restart)
        if not is_control:
            killed_processes = start_sites(config_paths, may_start, ("after", "during"))
            may_start.set()
            assert wait_for_exit_codes(killed_processes) == [-signal.SIGKILL] * 2
        cluster.run_command("round", "resume")
        # An empty round would not close, and would accept a step that has waited for another period.
        with run_punctual_site(cluster.get_site_config(2)) as client:
            due_at = time.monotonic() + client.get_round().remaining_seconds
            time.sleep(0 if is_control else max(0, due_at - 0.5 * ROUND_SECONDS - time.monotonic()))
            may_restart.set()
            wait_for_exit_codes(processes)
        statuses = [
            it["status"] for site in "01" for it in cluster.run_command("receipts", f"site-00{site}")["receipts"]
        ]
    print(summary := f"the sites that are killed after and during their passes have the statuses {statuses}")
    may_be_deferred = has_resumed.is_set(), trained_at.value > due_at - 0.25 * ROUND_SECONDS
    allowed_statuses = itertools.product(*(("accepted", "deferred") if it else ("accepted",) for it in may_be_deferred))
    exit_with_violations([summary] * (tuple(statuses) not in allowed_statuses))
