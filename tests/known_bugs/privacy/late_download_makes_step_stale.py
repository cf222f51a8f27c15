"""A private site whose download ends after its round's deadline waits a whole period, and is charged and refused.

The download stalls until 60% of the next round is left, which would defer the step. In the control, 60% of the step's
own round is left.
"""

from functools import partial

from harness import create_patients, exit_with_violations, parse_control_flag, run_site_command, start_cluster
from stalling_proxy import StallingProxy, create_model, run_punctual_site, wait_for_remaining_share

import moefed.torch

is_control = parse_control_flag(__doc__)
model, patients = create_model(), create_patients(10)
with (
    start_cluster(model, site_count=2, round_duration="10s") as cluster,
    run_punctual_site(cluster.get_site_config(1)) as punctual_site,
):
    proxy, epsilons = StallingProxy(), []
    with moefed.torch.Site(cluster.get_site_config(0), model, weights_format="f32") as site:
        for training_round in site.iterate_rounds(2):
            training_round.train_patients(patients, model.compute_loss)
            round_info = punctual_site.get_round()
            receipt = training_round.submit()
            epsilons.append(run_site_command(cluster, "log")["max_epsilon"])
            print(
                f"base {receipt.base_version}: trained {round_info.remaining_seconds} s before the deadline of round "
                f"{round_info.open_round}; {receipt.status} ({receipt.reason}); epsilon {epsilons[-1]}"
            )
            if len(epsilons) == 1:
                min_version = receipt.round + (not is_control)
                proxy.stall_next_download(partial(wait_for_remaining_share, punctual_site, min_version, 0.6))
assert proxy.has_stalled, "the download was smaller than STALL_AFTER_BYTES"
is_wasted = epsilons[1] > epsilons[0] and not receipt.is_acknowledged
exit_with_violations([f"a step that was ready in time for a deferral was charged, and is {receipt.reason}"] * is_wasted)
