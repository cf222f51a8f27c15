"""OM3: if only the first phase's parameters return to the base, the training of the second phase is discarded.

Promise P8. With `routing="manual"`, the site trains its head and then its experts on 512 patients, and restores the
head alone. The control keeps the trained head.
"""

import torch
from harness import MixtureClassifier, copy_state, create_cohort, run_script, start_cluster, take_step
from torch.nn.functional import cross_entropy

import moefed.torch


def has_bug(is_control):
    class ManualClassifier(MixtureClassifier):
        def mix_experts(self, hidden):
            site.record_routing(self.gate(hidden).topk(2).indices, is_training=self.training)
            return super().mix_experts(hidden)

    def train_rows(prefixes, all_rows):
        for name, parameter in model.named_parameters():
            parameter.requires_grad_(name.startswith(prefixes))
        optimizer = torch.optim.SGD([it for it in model.parameters() if it.requires_grad], 0.05)
        for rows in all_rows.split(128):
            training_round.add_records(rows)
            take_step(optimizer, cross_entropy(model(features[rows]), labels[rows]))

    torch.manual_seed(0)
    model, (features, labels) = ManualClassifier(), create_cohort(768, 0)
    with (
        start_cluster(model, ["--backbone=shared", "--privacy=public"]) as cluster,
        moefed.torch.Site(cluster.get_site_config(0), model, routing="manual") as site,
    ):
        training_round = next(site.iterate_rounds())
        head_state = copy_state(model.head)
        train_rows(("head",), torch.arange(256))
        train_rows(("gate", "experts"), torch.arange(256, 768))
        if not is_control:
            model.head.load_state_dict(head_state)
        receipt = training_round.submit()
    token_count = sum(receipt.selection.tokens.values())
    print(f"{receipt.status} with {token_count} tokens, expected at least 1024")
    return token_count < 1024


if __name__ == "__main__":
    run_script(has_bug)
