"""A site whose first download outlasts a round starts to train however little of the open round is left.

The download ends with 8% of the next round left. Passes that take 15% of a round then overrun the time of the upload,
which is outside the privacy guarantee. In the control, it ends with 8% of the same round left, and the site waits.
"""

import time
from functools import partial

from harness import create_patients, exit_with_violations, parse_control_flag, start_cluster
from stalling_proxy import StallingProxy, create_model, run_punctual_site, wait_for_remaining_share

import moefed.torch


def compute_loss(records):
    time.sleep(0.07)
    return model.compute_loss(records)


is_control = parse_control_flag(__doc__)
model, patients = create_model(), create_patients(10)
with (
    start_cluster(model, site_count=2, round_duration="10s") as cluster,
    run_punctual_site(cluster.get_site_config(1)) as punctual_site,
):
    proxy = StallingProxy()
    with moefed.torch.Site(cluster.get_site_config(0), model, weights_format="f32") as site:
        version = punctual_site.get_round(punctual_site.get_round().open_round).version
        proxy.stall_next_download(partial(wait_for_remaining_share, punctual_site, version + (not is_control), 0.08))
        for training_round in site.iterate_rounds(1):
            remaining_seconds = punctual_site.get_round().get_remaining_seconds(training_round.base_version + 1)
            training_round.train_patients(patients, compute_loss)
            receipt = training_round.submit()
assert proxy.has_stalled, "the download was smaller than STALL_AFTER_BYTES"
summary = f"the round began with {remaining_seconds} of 10 s left, and its step is {receipt.status}"
print(summary)
exit_with_violations([summary] if remaining_seconds < 2.5 else [])
