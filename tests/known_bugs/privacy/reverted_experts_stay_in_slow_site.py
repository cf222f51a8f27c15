"""A site on a slow downlink keeps the experts of a reverted version, diverges on them, and skips every later round.

The site's first download is the harmful version. In the control, it is the version before that one.
"""

import numpy as np
import torch
from harness import ClinicModel, exit_with_violations, parse_control_flag, start_cluster
from stalling_proxy import run_punctual_site

import moefed.torch


def download_model(config_path):
    with moefed.Site(config_path) as site:
        site.sync()


def publish_harmful_version(config_path):
    with moefed.Site(config_path) as site:
        weights, generator = site.sync().read_weights(range(16)), np.random.default_rng(0)
        deltas = {name: 100 * generator.standard_normal(it.shape, "f4") for name, it in weights.items()}
        site.get_round(site.submit(0, deltas, dict.fromkeys(range(16), 100)).round)


is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model, rows, statuses = ClinicModel(hidden_width=4096, expert_count=16), torch.randn(256, 8), []
with start_cluster(model, site_count=3, round_duration="6s") as cluster:
    for path in map(cluster.get_site_config, range(3)):
        path.write_text(path.read_text().replace('"differential"', '"public"'))
    config_path = cluster.get_site_config(0)
    if is_control:
        download_model(config_path)
    publish_harmful_version(cluster.get_site_config(2))
    if not is_control:
        download_model(config_path)
    cluster.run_command("model", "revert", "--version", 0)
    with run_punctual_site(cluster.get_site_config(1)) as punctual_site:
        punctual_site.get_round(3)
        with moefed.torch.Site(config_path, model, weights_format="f32", max_downlink_mbps=3) as site:
            for training_round in site.iterate_rounds(3):
                optimizer = torch.optim.SGD(model.parameters(), 1e-3)
                for batch in rows.split(64):
                    optimizer.zero_grad()
                    model.compute_loss(batch).backward()
                    optimizer.step()
                statuses.append(str(training_round.submit().status))
                print(f"base {training_round.base_version}: {sorted(training_round.working_set)}, {statuses[-1]}")
exit_with_violations([f"the rounds after the revert are {statuses}"] * (set(statuses) == {"skipped"}))
