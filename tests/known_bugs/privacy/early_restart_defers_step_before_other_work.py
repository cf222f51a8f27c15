"""PD6: an early restart defers a charged step if the script works between `train_patients` and `submit`.

That work takes 70% of the round. The script is killed after its step is charged, and restarts after 30% of the round.
The step must be accepted in that round. The control has no restart.
"""

import multiprocessing
import time

from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, start_cluster

import moefed.torch

ROUND_SECONDS = 24


def train_site(config_path, work_seconds, may_start, has_trained):
    model = ClinicModel()
    may_start.wait()
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            if site.resumed_receipts:
                break
            training_round.train_patients(create_patients(20), model.compute_loss)
            has_trained.set()
            time.sleep(work_seconds)
            trained_at, receipt = time.monotonic(), training_round.submit()
            print(f"{site.client.name}: {receipt.status}, {time.monotonic() - trained_at:.1f} s in submit")


if __name__ == "__main__":
    is_control, context = parse_control_flag(__doc__), multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["moefed.torch", "torch._dynamo"])
    context.Process().start()  # The imports must precede the round.
    may_start, may_restart, has_trained, has_peer_trained = (context.Event() for _ in range(4))
    with start_cluster(ClinicModel(), site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster:
        arguments = cluster.get_site_config(0), 0.7 * ROUND_SECONDS
        first, restarted, peer = processes = [
            context.Process(target=train_site, args=it, daemon=True)
            for it in (
                (*arguments, may_start, has_trained),
                (*arguments, may_restart, has_trained),
                (cluster.get_site_config(1), 0, may_start, has_peer_trained),
            )
        ]
        with moefed.Site(cluster.get_site_config(0)) as client:
            restart_at = time.monotonic() + client.get_round().remaining_seconds - 0.7 * ROUND_SECONDS
        for process in processes:
            process.start()
        may_start.set()
        assert has_trained.wait(120)
        if not is_control:
            first.kill()
            first.join()
            time.sleep(max(0, restart_at - time.monotonic()))
            may_restart.set()
        (first if is_control else restarted).join(120)
        peer.join(120)
        statuses = [it["status"] for it in cluster.run_command("receipts", "site-000")["receipts"]]
    summary = f"the receipts of the site have the statuses {statuses}, expected ['accepted']"
    print(summary)
    exit_with_violations([summary] * (statuses != ["accepted"]))
