"""YB5: a site that joins after a revert downloads every expert twice before its first round.

Its first download takes four rounds, and holds no reverted weights. In the control, the study has no revert.
"""

import time

from harness import ClinicModel, exit_with_violations, parse_control_flag, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch

ROUND_SECONDS = 4
DOWNLOAD_SECONDS = 16

is_control, model = parse_control_flag(__doc__), ClinicModel(hidden_width=4096, expert_count=32)
downlink_mbps = 32 * sum(it.numel() for it in model.parameters()) / 1e6 / DOWNLOAD_SECONDS
with (
    start_cluster(model, site_count=2, round_duration=f"{ROUND_SECONDS}s") as cluster,
    run_punctual_site(cluster.get_site_config(1)) as punctual_site,
):
    punctual_site.get_round(1)
    if not is_control:
        cluster.run_command("model", "revert", "--version", 0)
    first_version, started_at = punctual_site.get_round(2).version, time.monotonic()
    config_path = cluster.get_site_config(0)
    with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=downlink_mbps) as site:
        base_version = next(site.iterate_rounds()).base_version
        seconds = time.monotonic() - started_at
summary = f"the site joined at version {first_version}, and began on version {base_version} after {seconds:.1f} s"
print(summary)
exit_with_violations([summary] if seconds > 1.5 * DOWNLOAD_SECONDS else [])
