"""The private step plans its upload as if `load_experts` had taken no time, so the documented loop overruns.

Downloading all experts takes about 65% of a round, and uploading them 48%. The step must send fewer experts, as the
site's own loop does. The control does not call `load_experts`.
"""

import logging
from logging.handlers import BufferingHandler

import torch
from harness import ClinicModel, create_patients, exit_with_violations, parse_control_flag, set_epsilon, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch

ROUND_SECONDS = 12

is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model, patients = ClinicModel(hidden_width=4096, expert_count=16), create_patients(2, token_count=128)
model_mbps = 32e-6 * sum(parameter.numel() for parameter in model.parameters()) / ROUND_SECONDS
options = {"weights_format": "f32", "max_downlink_mbps": 0.8 * model_mbps / 0.68, "max_uplink_mbps": model_mbps / 0.48}
policy = moefed.torch.UploadPolicy(encoding="raw", margin_seconds=0.5)
with (
    start_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
    run_punctual_site(cluster.get_site_config(1)),
):
    config_path = set_epsilon(cluster, 1e8)
    with moefed.torch.Site(config_path, model) as site:
        for training_round in site.iterate_rounds(1):
            training_round.train_patients(patients, model.compute_loss)
    logging.getLogger("moefed").addHandler(handler := BufferingHandler(1000))
    with moefed.torch.Site(config_path, model, policy, **options) as site:
        for training_round in site.iterate_rounds(1):
            if not is_control:
                training_round.load_experts()
            remaining_seconds = site.client.get_round().remaining_seconds
            training_round.train_patients(patients, model.compute_loss)
            receipt = training_round.submit()
link_seconds = receipt.selection.link_seconds
summary = (
    f"with {remaining_seconds} s left, the step planned an upload of {link_seconds:.1f} s, and is {receipt.status}"
)
print(summary, *(record.getMessage() for record in handler.buffer), sep="\n")
exit_with_violations([summary] * (link_seconds > remaining_seconds))
