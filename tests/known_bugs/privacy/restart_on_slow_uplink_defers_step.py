"""PB5: on a slow uplink, a restart during the passes defers the step, although half of the round is left.

The upload takes about half of the round, so the release time is early. Two sites are killed before it, one after its
passes and one during them. The second restarts with half of the round left. The first restarts 3 s earlier, because
its charged upload cannot shrink. Both must be accepted. The control has no restart.
"""

import multiprocessing
import signal
import time

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, set_epsilon, start_cluster

import moefed.torch

ROUND_SECONDS, HIDDEN_WIDTH = 30, 20000


def train_site(config_path, may_start, kill_point):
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
                break
            print(f"{site.client.name} starts {site.client.get_round().remaining_seconds:.0f} s before the deadline")
            training_round.train_patients(create_patients(20), compute_loss)
            if kill_point == "after":
                signal.raise_signal(signal.SIGKILL)
            training_round.submit()


if __name__ == "__main__":
    is_control, context = parse_control_flag(__doc__), multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["moefed.torch", "torch._dynamo"])
    context.Process().start()  # The imports must precede the round.
    may_start, restarts, processes = context.Event(), [context.Event(), context.Event()], []
    model = ClinicModel(hidden_width=HIDDEN_WIDTH)
    with start_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster:
        with moefed.Site(cluster.get_site_config(0)) as client:
            restart_at = time.monotonic() + client.get_round().remaining_seconds - 0.5 * ROUND_SECONDS
        for index, kill_point in enumerate(("after", "during")):
            config_path = set_epsilon(cluster, 1000, index)
            for arguments in [(may_start, None)] if is_control else [(may_start, kill_point), (restarts[index], None)]:
                processes.append(context.Process(target=train_site, args=(config_path, *arguments), daemon=True))
                processes[-1].start()
        may_start.set()
        for event, lead_seconds in zip(restarts, (3, 0), strict=True):
            time.sleep(max(0, restart_at - lead_seconds - time.monotonic()))
            event.set()
        for process in processes:
            process.join(120)
        statuses = [
            it["status"] for site in "01" for it in cluster.run_command("receipts", f"site-00{site}")["receipts"]
        ]
    print(summary := f"the sites that are killed after and during their passes have the statuses {statuses}")
    exit_with_violations([summary] * (statuses != ["accepted"] * 2))
