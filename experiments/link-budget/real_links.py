"""Runs the default loop on throttled links, with 256 experts of 1 MB in 22.5 s rounds. See journal/link-budget.md.

python experiments/link-budget/real_links.py
"""

import multiprocessing
import tempfile
import time
from pathlib import Path

import torch
from safetensors.torch import save_model
from torch import nn

import moefed.torch
from moefed.testing import LocalCluster

ROUND_SECONDS = 22.5
SITES = [(256, 20, 100), (40, 20, 100), (256, 5, 100), (256, 50, 50)]
"""The experts that each site routes among, and its uplink and downlink in Mbps."""


class Mixture(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(500, 256, bias=False)
        self.experts = nn.ModuleList(nn.Linear(500, 500, bias=False) for _ in range(256))

    def forward(self, rows, expert_count):
        weights, choices = self.gate(rows)[:, :expert_count].softmax(-1).topk(2)
        output = torch.zeros_like(rows)
        for expert in choices.unique().tolist():
            indexes, slots = (choices == expert).nonzero().T
            output.index_add_(0, indexes, self.experts[expert](rows[indexes]) * weights[indexes, slots, None])
        return output


def train_site(config_path, expert_count, uplink_mbps, downlink_mbps):
    torch.set_num_threads(1)
    model = Mixture()
    with moefed.torch.Site(config_path, model, max_uplink_mbps=uplink_mbps, max_downlink_mbps=downlink_mbps) as site:
        for training_round in site.iterate_rounds(6):
            started_at, optimizer = time.monotonic(), torch.optim.Adam(model.parameters(), 1e-4, fused=True)
            while training_round.has_time_left():
                optimizer.zero_grad()
                rows = torch.randn(512, 500)
                (model(rows, expert_count) - rows).square().sum().backward()
                optimizer.step()
                time.sleep(0.3)
            share, receipt = (time.monotonic() - started_at) / ROUND_SECONDS, training_round.submit()
            print(
                f"{expert_count} experts, {uplink_mbps}/{downlink_mbps} Mbps, base {receipt.base_version}:",
                f"{receipt.status}, training {share:.0%}, working set {len(training_round.working_set)},",
                f"sent {len(receipt.selection.tokens)}, carried {len(receipt.selection.carried_tokens)},",
                f"encoded {training_round.upload.encoded_bytes / receipt.selection.delta_bytes:.0%},",
                f"{site.client.get_round().remaining_seconds:.1f} s left",
                flush=True,
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        save_model(Mixture(), model_path := Path(directory, "model.safetensors"))
        options = {"site_count": len(SITES), "round_duration": f"{ROUND_SECONDS}s", "options": ["--public-data"]}
        with (
            LocalCluster(Path(directory, "cluster"), model_path, **options) as cluster,
            multiprocessing.get_context("spawn").Pool(len(SITES)) as pool,
        ):
            pool.starmap(train_site, [(cluster.get_site_config(index), *site) for index, site in enumerate(SITES)])
