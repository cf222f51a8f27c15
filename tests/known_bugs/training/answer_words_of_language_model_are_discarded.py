"""UB13: a transformers model's output rows of words that are only labels, such as "yes" and "no", are discarded.

The model answers a question about each of 512 synthetic notes at its last position, and each answer is the label of
over 200 patients. The control appends the answer to the input, which leaves the loss as it is.
"""

import torch
from harness import copy_state, create_language_model, read_version, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch

ANSWER_WORDS = torch.tensor([40, 41])
NOTE_LENGTH = 24


def has_bug(is_control: bool) -> bool:
    model = create_language_model(num_hidden_layers=2)
    notes = torch.randint(30, (512, NOTE_LENGTH))
    answers = ANSWER_WORDS[notes[:, -1] % 2]
    inputs = torch.column_stack([notes, answers]) if is_control else notes
    initial, optimizer = copy_state(model), torch.optim.AdamW(model.parameters(), lr=0.01)
    with start_cluster(model, ["--preset=qwen-moe", "--backbone=shared"]) as cluster:
        with moefed.torch.Site(cluster.get_site_config(0), model) as site:
            for training_round in site.iterate_rounds(1):
                for rows in training_round.iterate_batches(range(512), range(512), batch_size=16):
                    take_step(optimizer, cross_entropy(model(inputs[rows]).logits[:, NOTE_LENGTH - 1], answers[rows]))
                receipt = training_round.submit()
                print(f"status {receipt.status}, withheld_tensors {receipt.withheld_tensors}")
        published = read_version(cluster, cluster.close_round())
    trained_norm, published_norm = (
        (it["lm_head.weight"] - initial["lm_head.weight"])[ANSWER_WORDS].norm() for it in (copy_state(model), published)
    )
    print(f"patients with each answer: {answers.unique(return_counts=True)[1].tolist()}")
    print(f"the answers' rows changed by {trained_norm:.4f} at the site, and by {published_norm:.4f} in version 1")
    return bool(published_norm == 0)


run_script(has_bug)
