"""TB7: after a revert during its download, a site charges a step on the reverted version and keeps that momentum.

Version 2 reverses the gradient. The operator reverts to version 0 while the site downloads version 2. The site reads
the revert before its passes, so it must take no step that is certain to be refused, and its step after the revert must
equal its first one. The control reverts before the download.
"""

import os
from functools import partial

import numpy as np
import torch
from harness import (
    ClinicModel,
    create_patients,
    exit_with_violations,
    export_tensors,
    parse_control_flag,
    set_epsilon,
    start_cluster,
)
from stalling_proxy import StallingProxy

import moefed.torch


def submit_harmful_deltas(config_path):
    config_path.write_text(config_path.read_text().replace('"differential"', '"public"'))
    with moefed.Site(config_path) as site:
        weights, generator = site.sync().read_weights(range(4)), np.random.default_rng(0)
        deltas = {
            name: 1e-3 * generator.standard_normal(it.shape, "f4") + 3 * name.endswith("2.bias")
            for name, it in weights.items()
        }
        assert site.submit(1, deltas, dict.fromkeys(range(4), 100)).is_acknowledged


def read_delta(cluster, version):
    before, after = (export_tensors(cluster, it) for it in (version - 1, version))
    return torch.cat([(after[name] - before[name]).flatten() for name in before])


is_control = parse_control_flag(__doc__)
torch.manual_seed(0)
model, patients, receipts, violations = ClinicModel(hidden_width=4096), create_patients(30), [], []
with start_cluster(model, '--training-config={"max_rate": 0.001}', site_count=2, round_duration="10s") as cluster:
    policy, proxy = moefed.torch.UploadPolicy(encoding="lossless"), StallingProxy()
    revert_model = partial(cluster.run_command, "model", "revert", "--version", 0)
    with moefed.torch.Site(set_epsilon(cluster, 1e8), model, policy, weights_format="f32", max_downlink_mbps=6) as site:
        del os.environ["HTTPS_PROXY"]  # The operator's command must bypass the stalled proxy.
        for training_round in site.iterate_rounds():
            training_round.load_experts()
            training_round.train_patients(patients, model.compute_loss)
            receipts.append(receipt := training_round.submit())
            print(f"base version {receipt.base_version}: {receipt.status}, reason {receipt.reason}")
            if receipt.base_version == 0:
                site.load_latest(1)
                submit_harmful_deltas(cluster.get_site_config(1))
                assert cluster.close_round() == 2
                if is_control:
                    revert_model()
                else:
                    proxy.stall_next_download(revert_model)
            elif receipt.base_version == 3:
                break
        site.client.get_round(4)
    first, last = read_delta(cluster, 1), read_delta(cluster, 4)
assert is_control or any(it.base_version == 2 for it in receipts), "the site did not load version 2"
share = float(last @ first / (first @ first))
print(summary := f"the step after the revert is {share:.2f} times the first step, expected 1")
violations += [summary] if abs(share - 1) > 0.1 else []
violations += ["a charged step was refused" for it in receipts if it.reason == "stale_base"]
exit_with_violations(violations)
