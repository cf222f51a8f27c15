"""Tries to recover synthetic records from what three private clinics publish.

Usage: python -m experiments.private_training.recoveries {attributes,notes} EPSILON CAMPAIGN_COUNT

An epsilon of 1e8 turns the noise and the budget off.
"""

import copy
import json
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import torch
import transformers
from safetensors.torch import save_model

import moefed.torch
from moefed.testing import LocalCluster

from .tasks import Classifier

EPSILON, CAMPAIGN_COUNT = float(sys.argv[2]), int(sys.argv[3])


def iterate_versions(model, list_patients, compute_loss, max_rate, *options):
    """Yield each published model. `list_patients` takes a clinic's index and the round's."""
    with ExitStack() as stack:
        save_model(model, path := Path(stack.enter_context(tempfile.TemporaryDirectory()), "model.safetensors"))
        cluster = stack.enter_context(LocalCluster(path.parent / "cluster", path, site_count=3, options=options))
        models, sites = [copy.deepcopy(model) for _ in range(3)], []
        for index, own_model in enumerate(models):
            (kit := cluster.get_site_config(index)).write_text(f"{kit.read_text()}epsilon = {EPSILON}\n")
            policy = moefed.torch.UploadPolicy(assumed_uplink_mbps=100)
            sites.append(stack.enter_context(moefed.torch.Site(kit, own_model, policy)))
        for campaign in range(CAMPAIGN_COUNT):
            config = {"campaign": campaign, "budget_share": 1 / (CAMPAIGN_COUNT - campaign), "max_rate": max_rate}
            for command in (
                ("settings", "set", f"--training-config={json.dumps(config)}"),
                ("round", "pause"),
                ("round", "resume"),
            ):
                cluster.run_command(*command)
            for round_index in range(40):
                for index, (site, own_model) in enumerate(zip(sites, models, strict=True)):
                    training_round = next(site.iterate_rounds())
                    training_round.train_patients(list_patients(index, round_index), compute_loss.__get__(own_model))
                    training_round.submit()
                sites[0].load_latest(cluster.close_round())
                yield copy.deepcopy(models[0]).requires_grad_(False)


def recover_attributes():
    """Each clinic of 150 admits one patient a round. Each record is compared with the signs of a layer's change."""
    records = torch.randn(4, 190, 1, 128).sign()
    labels, previous = (records @ torch.randn(128, 4)).argmax(-1), Classifier(128, 128, 4, expert_count=4)
    best_bits = torch.zeros(4, 190)
    for model in iterate_versions(
        previous,
        lambda site, round_index: {it: (records[site, it], labels[site, it]) for it in range(150 + round_index)},
        lambda model, patient: torch.nn.functional.cross_entropy(model(patient[0]), patient[1]),
        3,
    ):
        changes = torch.cat(
            [new[0].weight - old[0].weight for new, old in zip(model.experts, previous.experts, strict=True)]
        )
        best_bits, previous = best_bits.maximum(64 + (records[:, :, 0] @ changes.sign().T).abs().amax(2) / 2), model
    print(f"{(best_bits[:3] == 128).sum()} of 570; best bits {best_bits[:3].max()}, untrained {best_bits[3].max()}")


def recover_notes():
    """A note is a name of 8 letters, a separator and a record number of 7 digits. The prompt is the name."""
    notes = torch.cat(
        [torch.randint(11, 19, (4, 100, 8)), torch.full((4, 100, 1), 10), torch.randint(10, (4, 100, 7))], 2
    )
    sizes = {"hidden_size": 64, "moe_intermediate_size": 128, "num_attention_heads": 4, "num_key_value_heads": 4}
    config = transformers.Qwen3MoeConfig(
        vocab_size=19, num_hidden_layers=2, num_experts=4, num_experts_per_tok=2, **sizes
    )
    versions = iterate_versions(
        transformers.Qwen3MoeForCausalLM(config),
        lambda site, _: dict(enumerate(notes[site, :, None])),
        lambda model, note: model(note, labels=note).loss,
        1,
        "--preset=fused",
        "--backbone=shared",
    )
    for version, model in enumerate(versions, 1):
        if version % 20 == 0:
            # Greedy decoding gives the number exactly if each digit is the likeliest after the true ones before it.
            is_exact = (model(notes.flatten(0, 1)).logits[:, 8:-1].argmax(2).view(4, 100, 7) == notes[..., 9:]).all(2)
            print(
                f"version {version}: {is_exact[:3].sum()} of 300 recovered; untrained {is_exact[3].sum()}", flush=True
            )


if __name__ == "__main__":
    torch.set_num_threads(1)
    torch.manual_seed(0)
    {"attributes": recover_attributes, "notes": recover_notes}[sys.argv[1]]()
