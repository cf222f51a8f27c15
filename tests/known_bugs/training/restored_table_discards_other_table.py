"""SA5: a site that restores its output layer before `submit` loses the training of its untied embedding.

Every word occurs in over 64 records, but the receipt says otherwise. The control keeps the trained output layer.
"""

import torch
from harness import create_language_model, create_notes, read_version, run_script, start_cluster, take_step

import moefed.torch

EMBEDDING_NAME = "model.embed_tokens.weight"


def has_bug(is_control: bool) -> bool:
    model, notes = create_language_model().train(), create_notes(512, seed=0)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    with start_cluster(model, ["--preset=qwen-moe", "--backbone=shared"]) as cluster:
        initial = read_version(cluster, 0)
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                loaded_head = model.lm_head.weight.detach().clone()
                for batch in training_round.iterate_batches(notes, range(512), batch_size=16):
                    take_step(optimizer, model(batch, labels=batch).loss)
                if not is_control:
                    model.lm_head.load_state_dict({"weight": loaded_head})
                receipt = training_round.submit()
                print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        published = read_version(cluster, cluster.close_round())
    row_count = int((published[EMBEDDING_NAME] != initial[EMBEDDING_NAME]).any(1).sum())
    print(f"{row_count} of 48 trained rows of the embedding are published")
    return row_count < 48


run_script(has_bug)
