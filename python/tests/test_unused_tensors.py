"""A head that one clinic trains receives the clinic's whole delta, however the other sites leave it untrained."""

import pytest
import torch
from safetensors.torch import load_file
from torch import nn

import moefed.torch

WIDTH = 8


class TwoTaskModel(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Linear(WIDTH, 2)
        self.experts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(2))
        self.heads = nn.ModuleList(nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 3)) for _ in range(2))

    def forward(self, rows, task, computes_every_head):
        weights = self.gate(rows).softmax(-1)
        hidden = sum(weights[:, index, None] * expert(rows) for index, expert in enumerate(self.experts))
        return (
            torch.stack([head(hidden) for head in self.heads])[task]
            if computes_every_head
            else self.heads[task](hidden)
        )


@pytest.mark.parametrize("has_floors", [False, True])
def test_each_head_receives_the_whole_delta_of_its_only_site(start_cluster, tmp_path, has_floors):
    cluster = start_cluster(TwoTaskModel(), "--backbone=shared", has_floors=has_floors)
    for computes_every_head in (False, True):
        models = [TwoTaskModel(), TwoTaskModel()]
        for task, (model, record_count) in enumerate(zip(models, [1900, 100], strict=True)):
            with moefed.torch.Site(cluster.get_site_config(task), model, shared={"heads.*": "all_rows"}) as site:
                training_round, optimizer = next(site.iterate_rounds()), torch.optim.AdamW(model.parameters())
                for _ in range(5):
                    training_round.add_records(range(record_count))
                    optimizer.zero_grad()
                    model(torch.randn(record_count, WIDTH), task, computes_every_head).square().mean().backward()
                    optimizer.step()
                assert training_round.submit().status == "accepted"
        cluster.export_model(cluster.close_round(), tmp_path / "export.safetensors")
        published = load_file(tmp_path / "export.safetensors")
        for task, model in enumerate(models):
            expected = dict(model.heads[task].state_dict(prefix=f"heads.{task}."))
            torch.testing.assert_close({name: published[name] for name in expected}, expected, rtol=0, atol=1e-6)
